-- What do people do after a warning? If many trust the link, the model may be wrong.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.6)
  model_version,
  COUNTIF(action = 'trusted') AS trusted,
  COUNTIF(action IN ('blocked', 'reported')) AS heeded
FROM warnings
WHERE action <> 'none'
GROUP BY model_version
