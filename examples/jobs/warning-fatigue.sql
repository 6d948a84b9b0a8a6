-- How many warnings does a phone see in a day? This also shows what bounds other jobs need.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.35)
  warnings_seen,
  COUNT(*) AS uploads
FROM check_ins
WHERE warnings_seen <= 20
GROUP BY warnings_seen
