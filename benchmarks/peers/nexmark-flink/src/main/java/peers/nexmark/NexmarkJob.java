package peers.nexmark;

import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * Submits one Nexmark query to a standalone session cluster. Arguments: the configuration
 * directory, the query, the bootstrap servers, the input topic and the output topic.
 */
public final class NexmarkJob {
  public static void main(String[] arguments) throws Exception {
    Configuration configuration = GlobalConfiguration.loadConfiguration(arguments[0]);
    configuration.setString("execution.target", "remote");
    var topics =
        new Topics(
            new StreamExecutionEnvironment(configuration),
            arguments[2],
            arguments[3],
            arguments[4]);
    switch (arguments[1]) {
      case "q0" -> topics.writeResults(Topics.selectBids(topics.readEvents()), null);
      case "q1" -> StatelessQueries.convertPrices(topics);
      case "q2" -> StatelessQueries.selectBids(topics);
      case "q3" -> LocalSellerQuery.defineQuery(topics);
      case "q4" -> CategoryPriceQuery.defineQuery(topics);
      case "q5" -> WindowQueries.findHotAuctions(topics);
      case "q7" -> WindowQueries.findHighestBids(topics);
      case "q8" -> WindowQueries.findNewSellers(topics);
      case "q11" -> WindowQueries.countSessionBids(topics);
      case "q12" -> WindowQueries.countRecentBids(topics);
      case "q17" -> AuctionStatisticsQuery.defineQuery(topics);
      case "q18" -> RankingQueries.findLastBids(topics);
      case "q19" -> RankingQueries.findTopBids(topics);
      case "q20" -> BidExpansionQuery.defineQuery(topics);
      default -> throw new IllegalArgumentException("Unknown query " + arguments[1]);
    }
    topics.environment().executeAsync(arguments[1]);
    System.exit(0);
  }
}
