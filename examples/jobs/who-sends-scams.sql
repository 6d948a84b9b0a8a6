-- Do scams come from strangers, groups, contacts or businesses?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.35)
  sender, link_category,
  COUNT(*) AS warnings
FROM warnings
GROUP BY sender, link_category
