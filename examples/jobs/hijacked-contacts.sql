-- Where do contacts send links that are surely scams? Their accounts may have been taken over.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.6, releases = '1w')
  region,
  COUNT(*) AS warnings
FROM warnings
WHERE sender = 'contact' AND score >= 8
GROUP BY region
