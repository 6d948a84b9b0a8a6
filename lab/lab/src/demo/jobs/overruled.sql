SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 8, delta = 1e-3, threshold = 10)
  COUNTIF(action = 'trusted') / COUNT(*) AS overruled
FROM warnings
