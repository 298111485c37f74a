// Prints one line per key on standard input: its envelope, or the error. Usage: read-keys.js HOST PORT
// For a secured cluster, set CA_FILE and TOKEN.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Cluster } from "ioredis";

const [host, port] = process.argv.slice(2);
const { CA_FILE, TOKEN } = process.env;
const security = CA_FILE ? { tls: { ca: readFileSync(CA_FILE) }, password: TOKEN } : {};
const cluster = new Cluster([{ host, port }], { redisOptions: { commandTimeout: 1000, ...security } });
cluster.on("error", (error) => console.error(error.message));

for await (const key of createInterface({ input: process.stdin })) {
  try {
    console.log(await cluster.get(key));
  } catch (error) {
    cluster.refreshSlotsCache();
    console.log(error.message);
  }
}
cluster.disconnect();
