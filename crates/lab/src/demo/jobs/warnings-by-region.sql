-- The demo's jobs are short and their threshold is small, since it has thousands of phones and not millions.
-- Real phones would refuse them. `examples/jobs/` has jobs that they would answer.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 4, delta = 1e-6, noise = 'worst case', threshold = 10, days = 2, releases = '6h, 1d')
  region, model_version,
  COUNT(*, contribution_bounds_per_group => (0, 3)) AS warnings
FROM warnings
GROUP BY region, model_version
