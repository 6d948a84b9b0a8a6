-- Do scams come from strangers, groups, contacts or businesses?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.35, max_groups_contributed = 3)
  sender, link_category,
  COUNT(*, contribution_bounds_per_group => (0, 3)) AS warnings
FROM warnings
GROUP BY sender, link_category
