-- How sure is each model when it warns? If the least sure tenth drifts down, it is meeting links unlike its training.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.3, per = 'row')
  model_version,
  PERCENTILE_CONT(confidence, 0.5) AS median,
  PERCENTILE_CONT(confidence, 0.1) AS least_sure
FROM warnings
GROUP BY model_version
