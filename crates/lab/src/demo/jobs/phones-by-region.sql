SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 1, delta = 1e-6, threshold = 10, days = 2)
  region, COUNT(*) AS uploads
FROM check_ins
GROUP BY region
