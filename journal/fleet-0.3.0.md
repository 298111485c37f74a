# The fleet runs of 0.3.0

## The question

One machine of 32 cores cannot run `peyto`: its 200 workers alone need over 30 cores, and Kafka and the generator about as many. On `dense`, nearly every queried key has changed since the last barrier,
so it cannot show what answering unchanged keys gains, and `--noise` stops processes but not their kernel or network. That leaves three questions for separate machines:

1. How long do 200 workers on unselected machines take to serve after a machine's loss, and what do they wait for?
2. Do the machines whose hosts withhold CPU time get drained, and stay out?
3. Does a deployment keep every query's wait under 0.3 s with 200 workers?

The smallest fleet that answers them is that of the earlier `peyto` runs, with 316 cores. 1,000 workers wait until its results have been acted on.
