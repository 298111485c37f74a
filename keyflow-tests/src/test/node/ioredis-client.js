// Executes one command per line of standard input, as StockClient describes, and prints its result or its error.
// Usage: ioredis-client.js HOST PORT. For a secured cluster, set CA_FILE and TOKEN.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";

const [host, port] = process.argv.slice(2);
const { CA_FILE, TOKEN } = process.env;
const security = CA_FILE ? { tls: { ca: readFileSync(CA_FILE) }, password: TOKEN } : {};
const cluster = new Cluster([{ host, port }], {
  shardedSubscribers: true,
  slotsRefreshInterval: 2000,
  redisOptions: { commandTimeout: 1000, ...security },
});
const pushesByKey = new Map();
cluster.on("error", (error) => console.error(error.message));
cluster.on("smessage", (key, envelope) => pushesByKey.set(key, envelope));

const commands = {
  GET: (key) => cluster.get(key),
  MGET: async (key) => (await cluster.mget(`{${key}}absent`, key))[1],
  EXISTS: (key) => cluster.exists(key),
  SSUBSCRIBE: async (key) => pushesByKey.get(key) ?? `Subscribed to ${await cluster.ssubscribe(key)} keys`,
};

for await (const line of createInterface({ input: process.stdin })) {
  const [command, key] = line.split(" ");
  try {
    console.log(String(await commands[command](key)));
  } catch (error) {
    cluster.refreshSlotsCache();
    console.log(error.message);
  }
}
cluster.disconnect();
