// graphile-worker migrates its schema, and runs jobs that only a notification tells it of.
const { EventEmitter, once } = require("events");
const { Logger, makeWorkerUtils, run } = require("graphile-worker");

const logger = new Logger(() => (level, message) => console.error(level, message));
const describe = (job) => [job.priority, job.attempts, job.max_attempts, job.key, job.revision, job.last_error];
setTimeout(() => process.exit(1), 60000).unref();

(async () => {
  const utils = await makeWorkerUtils({ logger });
  await utils.migrate();
  const runAt = new Date("2100-01-01");
  await utils.addJob("charge", { cents: 1 }, { jobKey: "once", runAt });
  const later = await utils.addJob("charge", { cents: 2 }, { jobKey: "once", runAt, flags: ["slow"] });
  console.log(describe(later), later.payload, later.flags);
  console.log((await utils.rescheduleJobs([later.id], { priority: 5 })).map(describe));

  const events = new EventEmitter();
  const listening = once(events, "pool:listen:success");
  const taskList = { charge: ({ cents }) => console.log("charged", cents), fail: () => Promise.reject(new Error("declined")) };
  const runner = await run({ logger, events, taskList, pollInterval: 600000, noHandleSignals: true, crontab: "0 0 29 2 * charge" });
  await listening;
  await new Promise((resolve) => setTimeout(resolve, 2000));
  for (const add of [
    () => utils.addJob("charge", { cents: 3 }, { queueName: "account" }),
    () => utils.addJobs([{ identifier: "charge", payload: { cents: 4 } }]),
    () => utils.withPgClient((client) => client.query("SELECT graphile_worker.add_job('charge', json_build_object('cents', 5))")),
    () => utils.addJob("fail", {}, { maxAttempts: 1 }),
  ]) {
    await Promise.all([once(events, "job:complete"), add()]);
  }
  await runner.stop();
  console.log((await utils.permanentlyFailJobs([later.id], "too late")).map(describe));
  const left = () => utils.withPgClient((client) => client.query("SELECT * FROM graphile_worker.jobs ORDER BY id"));
  console.log((await left()).rows.map(describe));
  await utils.forceUnlockWorkers(["gone"]);
  await utils.completeJobs([later.id]);
  await utils.cleanup({ tasks: ["DELETE_PERMAFAILED_JOBS", "GC_JOB_QUEUES", "GC_TASK_IDENTIFIERS"] });
  console.log((await left()).rowCount);
  await utils.release();
})();
