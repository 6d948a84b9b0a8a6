-- Which kind of link is this hour's wave? Only the latest warnings count, so that a day's older ones do not dilute it.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.9, noise = 'typical', releases = '1h')
  link_category,
  COUNT(*) AS warnings
FROM warnings
WHERE link_category <> 'internal' AND hours_ago <= 1
GROUP BY link_category
