-- How often does each model warn in each region, and how often do people report the message?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 4, delta = 1e-9, max_groups_contributed = 1, threshold = 100, days = 28, releases = '6h, 1d')
  model_version, region,
  COUNT(*, contribution_bounds_per_group => (0, 3)) AS warnings,
  COUNTIF(action = 'reported', contribution_bounds_per_group => (0, 3)) AS reported
FROM warnings
WHERE link_category <> 'internal'
GROUP BY model_version, region
