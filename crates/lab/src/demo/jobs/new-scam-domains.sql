SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 2, delta = 1e-6, threshold = 10, days = 2)
  link_domain, COUNT(*) AS uploads
FROM warnings
GROUP BY link_domain
