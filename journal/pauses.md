# Pausing jobs for an incident

## The problem
A job of two days at epsilon 1 takes half of what a phone allows, so it was refused beside the standing jobs. The only way to make room was to retire some, for good.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| Commands to pause and to resume, kept in the configuration | Someone must resume them, and by then their room may be taken |
| Pause from the incident's first hour to its last | A day would need several offers, and one that begins within a day reads as having come late |
| **A job's notes name those that it pauses, on each UTC day that it touches** | Chosen. The pause follows from one entry, so it needs no undoing, and a renewal changes nothing |

## Whose room it is
The incident's job can be retired at any moment, and the others must then fit again. So a new job must fit both with it and without it, and with two such jobs in all four cases. Admission heeds four on one day, and counts any more as pausing nothing.
We first thought that it was enough to leave the paused jobs out. Then a third job could have taken their room, and the planner would have dropped it, as the youngest, when they resumed.

A job that pauses others cannot be paused or renew itself, so no pause undoes another or lasts for ever. The jobs that measure who answered cannot be paused, since every other result rests on them.

## What it costs
- A phone's upload takes its rows whether or not a job was asked, so a paused job never sees them.
- A job that gives a `start` within a later day pauses the others from that day's midnight.
- `shared_limit` first went by every logged job, paused or not, so for four weeks it could mark releases that no meter cut. It now counts a job only on the days when an offer named it, which serves for amended and retired jobs too.
- A measuring job is known by its owner, `tally`, so any SQL that gave that owner could not be paused. Fronts now refuse it.
