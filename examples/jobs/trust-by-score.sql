-- Are the least confident warnings the ones that people overrule? If so, raise the model's cut-off.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.25, max_groups_contributed = 3)
  model_version, score,
  COUNT(*, contribution_bounds_per_group => (0, 3)) AS warnings,
  COUNTIF(action = 'trusted', contribution_bounds_per_group => (0, 3)) AS trusted
FROM warnings
GROUP BY model_version, score
