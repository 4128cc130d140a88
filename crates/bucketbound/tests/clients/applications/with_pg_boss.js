// pg-boss installs its schema, and takes jobs through their lives: fetched, completed, retried, given up and swept away.
const { PgBoss } = require("pg-boss");

const show = (label, value) => console.log(label, JSON.stringify(value));

async function main() {
  const boss = new PgBoss({ host: process.env.PGHOST });
  boss.on("error", (error) => show("error", error.message));
  await boss.start();
  await boss.createQueue("given-up");
  await boss.createQueue("invoices", { retryLimit: 1, deadLetter: "given-up", partition: true });
  await boss.createQueue("reminders", { policy: "stately" });

  const urgent = await boss.send("invoices", { number: 1 }, { priority: 5 });
  await boss.insert("invoices", [2, 3].map((number) => ({ data: { number }, priority: -number })));
  const [first, second, third] = (await boss.fetch("invoices", { batchSize: 5 })).sort((a, b) => a.data.number - b.data.number);
  await boss.complete("invoices", second.id, { sent: true });
  await boss.cancel("invoices", third.id);
  await boss.fail("invoices", first.id, { reason: "declined" });
  show("retried", (await boss.fetch("invoices")).map((job) => job.data));
  await boss.fail("invoices", urgent);
  for (const { id } of [first, second, third]) {
    const { state, retryCount, output } = await boss.getJobById("invoices", id);
    show("job", { state, retryCount, output });
  }
  show("given up", (await boss.fetch("given-up")).map((job) => job.data));

  const sent = [await boss.send("reminders", { to: "a" }), await boss.send("reminders", { to: "b" })];
  show("one at a time", sent.map(Boolean));
  await new Promise((resolve) => boss.work("reminders", async ([job]) => resolve(show("worked", job.data))));
  await boss.offWork("reminders");
  await boss.schedule("reminders", "0 3 1 1 *", {}, { tz: "Europe/Oslo" });
  show("schedules", (await boss.getSchedules()).map(({ name, cron }) => [name, cron]));

  await boss.supervise();
  await boss.deleteQueue("invoices");
  show("queues", (await boss.getQueues()).map(({ name }) => name).sort());
  await boss.stop();
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
