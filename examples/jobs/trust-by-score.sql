-- Are the least confident warnings the ones that people overrule? If so, raise the model's cut-off.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.25)
  model_version, score,
  COUNT(*) AS warnings,
  COUNTIF(action = 'trusted') AS trusted
FROM warnings
GROUP BY model_version, score
