# The CPU time of a SQL job

## Problem

On a saturated node of four cores with 2,000 databases, a commit took 174 µs and a point read 84 µs. The job, without the commit's diff and record, had 22% and 20% of that.
