// What the two Node.js drivers share. `driver.py` has the contract.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

export const target = JSON.parse(process.argv[2]);
export const nodes = target.ports.map((port) => ({ host: "127.0.0.1", port }));
export const ca = target.ca && readFileSync(target.ca);
export const login = ca ? { username: target.user, password: target.password } : {};

export async function serve(send) {
  for await (const line of createInterface({ input: process.stdin })) {
    const answer = await send(JSON.parse(line)).then(
      (reply) => ({ reply }),
      (error) => ({ error: error.message }),
    );
    console.log(JSON.stringify(answer, (_, it) => (typeof it == "bigint" ? `${it}` : it)));
  }
  process.exit();
}
