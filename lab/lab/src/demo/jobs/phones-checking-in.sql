SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 4, delta = 1e-6, threshold = 10, renew = TRUE)
  region, COUNT(*) AS uploads
FROM check_ins
GROUP BY region
