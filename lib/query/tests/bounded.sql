-- The main example with bounds and noise of its own, as version 0.1 shipped it.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 3.2, noise = 6.5, max_groups_contributed = 1, threshold = 100, days = 28, releases = '6h 1/6, 1d 5/6')
  model_version, region,
  COUNT(*, contribution_bounds_per_group => (0, 5), noise => 25) AS warnings,
  COUNTIF(action = 'reported', contribution_bounds_per_group => (0, 3), noise => 15) AS reported
FROM warnings
WHERE link_category <> 'internal'
GROUP BY model_version, region
