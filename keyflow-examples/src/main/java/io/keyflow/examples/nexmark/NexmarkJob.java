package io.keyflow.examples.nexmark;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;

/**
 * Runs the Nexmark query that {@code job.parameters.query} names, from the topic {@code events} to
 * the topic {@code results}. See docs/nexmark.md.
 */
public final class NexmarkJob implements Job {
  @Override
  public void define(JobBuilder job) {
    var streams = new Streams(job.readJson("events", Event.class));
    String query = job.getParameter("query", "q0");
    switch (query) {
      case "q0" -> StatelessQueries.copyBids(streams);
      case "q1" -> StatelessQueries.convertPrices(streams);
      case "q2" -> StatelessQueries.selectBids(streams);
      case "q3" -> LocalSellerQuery.defineQuery(streams);
      case "q4" -> CategoryPriceQuery.defineQuery(streams.withEventTime());
      case "q5" -> WindowQueries.findHotAuctions(streams.withEventTime());
      case "q7" -> WindowQueries.findHighestBids(streams.withEventTime());
      case "q8" -> WindowQueries.findNewSellers(streams.withEventTime());
      case "q11" -> WindowQueries.countSessionBids(streams.withEventTime());
      case "q12" -> WindowQueries.countRecentBids(streams);
      case "q17" -> AuctionStatisticsQuery.defineQuery(streams);
      case "q18" -> RankingQueries.findLastBids(streams);
      case "q19" -> RankingQueries.findTopBids(streams);
      case "q20" -> BidExpansionQuery.defineQuery(streams);
      default ->
          throw new IllegalArgumentException(
              "job.parameters.query is '%s', expected q0 to q5, q7, q8, q11, q12 or q17 to q20"
                  .formatted(query));
    }
  }
}
