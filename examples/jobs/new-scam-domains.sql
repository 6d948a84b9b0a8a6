-- Which domains are behind today's warnings? A phone that has turned this on names the one it was warned about most.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 1.15, noise = 14, releases = '8h')
  link_domain,
  COUNT(*) AS uploads
FROM warnings
WHERE link_category <> 'internal'
GROUP BY link_domain
