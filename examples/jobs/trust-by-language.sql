-- Does the model do worse in some languages, or is the warning's text unclear in them?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.75)
  language,
  COUNT(*, contribution_bounds_per_group => (0, 3)) AS warnings,
  COUNTIF(action = 'trusted', contribution_bounds_per_group => (0, 3)) AS trusted,
  COUNTIF(action IN ('blocked', 'reported'), contribution_bounds_per_group => (0, 3)) AS heeded
FROM warnings
GROUP BY language
