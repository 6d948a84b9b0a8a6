-- Is model 4 overruled less often than model 3? One week, side by side.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.4, days = 7)
  model_version, platform,
  COUNT(*, contribution_bounds_per_group => (0, 3)) AS warnings,
  COUNTIF(action = 'trusted', contribution_bounds_per_group => (0, 3)) AS trusted,
  COUNTIF(action = 'reported', contribution_bounds_per_group => (0, 3)) AS reported
FROM warnings
WHERE model_version IN (3, 4)
GROUP BY model_version, platform
