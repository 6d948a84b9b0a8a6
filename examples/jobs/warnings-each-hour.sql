-- Is a wave of scams under way? With few cohorts, even an hour has enough phones.
-- It has more than typical noise, so that phones in a long wave do not run out of budget.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.6, noise = 100, releases = '1h')
  model_version,
  COUNT(*, contribution_bounds_per_group => (0, 5), noise => 110) AS warnings
FROM warnings
GROUP BY model_version
