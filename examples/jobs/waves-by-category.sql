-- Which kind of link is this hour's wave? Only the latest warnings count, so that a day's older ones do not dilute it.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.75, noise = 'typical', max_groups_contributed = 3, releases = '1h')
  link_category,
  COUNT(*, contribution_bounds_per_group => (0, 3)) AS warnings
FROM warnings
WHERE link_category <> 'internal' AND hours_ago <= 1
GROUP BY link_category
