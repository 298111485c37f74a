# Where the time of a recovery goes

## The question

[The first fleet run](fleet-0.3.0.md) gave only medians and maxima, on clocks that differed by 60 ms, and did not record what the machines did meanwhile. One machine cannot run `peyto`. So these questions need the 52 machines of that run:

1. When do half, 90% and all of the machines finish each phase of a recovery, what do they do until then, and why is the last one last?
2. Where does the system break under one very busy partition, and under twice the load?
3. Do saved checkpoints now keep completing through drains and losses?
