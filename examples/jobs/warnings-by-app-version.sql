-- Did a release of the app change how often it warns?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.5)
  platform, app_version,
  COUNT(*) AS warnings
FROM warnings
GROUP BY platform, app_version
