SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 4, delta = 1e-6, noise = 'worst case', threshold = 10, days = 2)
  model_version,
  COUNTIF(action = 'trusted', contribution_bounds_per_group => (0, 3)) AS trusted,
  COUNTIF(action IN ('blocked', 'reported'), contribution_bounds_per_group => (0, 3)) AS heeded
FROM warnings
GROUP BY model_version
