-- On which kinds of link does each model seem to be wrong?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.3, max_groups_contributed = 3)
  model_version, link_category,
  COUNT(*, contribution_bounds_per_group => (0, 3)) AS warnings,
  COUNTIF(action = 'trusted', contribution_bounds_per_group => (0, 3)) AS trusted
FROM warnings
GROUP BY model_version, link_category
