-- Does the model do worse in some languages, or is the warning's text unclear in them?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.75)
  language,
  COUNT(*) AS warnings,
  COUNTIF(action = 'trusted') AS trusted,
  COUNTIF(action IN ('blocked', 'reported')) AS heeded
FROM warnings
GROUP BY language
