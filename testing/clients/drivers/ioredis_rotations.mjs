// Rotates a key through ioredis's cluster client and reads it without waiting, until a read overtakes.

import { Cluster } from "ioredis";

const [port, key, command] = process.argv.slice(2);
const client = new Cluster([{ host: "127.0.0.1", port }], { scaleReads: "all" });
client.on("error", (error) => console.error(error.message));

const rotate = (version) =>
  command === "SET" ? client.set(key, version, "VERSION", version) : client.call("pawl.set", key, version, version);

let hasOvertaken = false;
for (let version = 1; version <= 200 && !hasOvertaken; version++) {
  const [written, read] = await Promise.allSettled([rotate(version), client.get(key)]);
  hasOvertaken = written.value === "OK" && read.status === "fulfilled" && read.value !== String(version);
}
console.log(hasOvertaken ? "overtaken" : "in order");
process.exit(0);
