-- Did a release of the app change how often it warns?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.5)
  platform, app_version,
  COUNT(*, contribution_bounds_per_group => (0, 3)) AS warnings
FROM warnings
GROUP BY platform, app_version
