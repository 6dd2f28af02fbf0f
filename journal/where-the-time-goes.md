# Where a commit's time goes at full size

## The question for separate machines

One machine cannot run forty nodes, four stores and the generators at 60,000 commits a second with three zones. Which phase of a commit has the tail when each has its own machine, and
how long does the loss of a zone then take?
