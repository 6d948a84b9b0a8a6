-- The demo's own jobs have a low threshold and a large delta, which real phones would refuse. So they take
-- nothing from the budget that real phones allow, and all of it is left for the jobs that the demo's user writes.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 8, delta = 1e-3, threshold = 10, releases = '6h 1/4, 1d 3/4', renew = TRUE)
  region, model_version,
  COUNT(*) AS warnings
FROM warnings
GROUP BY region, model_version
