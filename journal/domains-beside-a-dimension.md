# Domains beside a dimension

## The problem
"Which domains are behind each region's wave?" was refused, because a domain filled a cohort's key. Each region needed a job, and so a whole budget, of its own.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| A job for each region | Forty regions take twice what a phone allows |
| A wider key | It changes the enclave, and every opaque job's uploads and sort |
| A hash of the domain, with the region | A release could no longer spell its domains |
| **The key's last two digits hold a number** | Chosen. Aggregators give a key no meaning, so they do not change. A domain of 47 or 48 characters is abbreviated there |

Two digits in base 39 hold 1,521 combinations. The first design had one dimension there. A list of up to eight was no more code, and allows `event_date` too.

A phone's row holds a long domain already abbreviated to 48 characters. Cutting two more from its start gives just what abbreviating the whole domain to 46 would, so one domain has one key however it was recorded.

A result lists the domain first, wherever the SQL has it. That keeps the places of a job's own dimensions, which the rest of the front goes by.
