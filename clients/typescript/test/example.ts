// The example of docs/guides/typescript.md. Its arguments are the URLs of nodes that have the sample inventory.

import { Client, isFencetxError } from "@galloway-freight/fencetx";
import { BookingStatus, createFreightClient } from "@galloway-freight/fencetx/freight";

const client = new Client({ urls: process.argv.slice(2) });

const freight = createFreightClient(client);
const { status } = await freight.book({ booking: { id: "bk-ts-1", slots: [{ site: "site-02", voyage: "V1", count: 2n }] } });
console.log(BookingStatus[status]); // COMMITTED

const cpus = { site: "site-02", name: "example/cpus" };
const gpus = { site: "site-03", name: "example/gpus" };
const freeCpuCount = await client.runTransaction(async (transaction) => {
  await transaction.putCounter(cpus, 8n);
  await transaction.putCounter(gpus, 0n);
  const result = await transaction.tryChild(async (child) => {
    await child.addToCounter(cpus, -2n);
    await child.addToCounter(gpus, -1n); // Fails, which undoes the line above.
  });
  if (!result.ok && !isFencetxError(result.error, "out_of_bounds")) throw result.error;
  return transaction.getCounter(cpus);
});
console.log(freeCpuCount); // 8n

client.close();
