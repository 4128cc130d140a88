"""Procrastinate installs its schema, and its worker runs, retries and locks jobs that only a notification tells it of."""

import asyncio

import procrastinate

app = procrastinate.App(connector=procrastinate.PsycopgConnector())
finished: asyncio.Queue[str] = asyncio.Queue()


@app.task(name="charge", lock="account")
async def charge(cents: int, timestamp: int = 0) -> None:
    await finished.put(f"charged {cents} at {timestamp}")


@app.task(name="flaky", retry=2, pass_context=True)
async def flaky(context: procrastinate.JobContext) -> None:
    if context.job.attempts == 0:
        raise ValueError("not yet")
    await finished.put("retried")


async def main() -> None:
    async with app.open_async():
        await app.schema_manager.apply_schema_async()
        jobs = app.job_manager
        later = charge.configure(schedule_in={"days": 1}, queueing_lock="once", lock="other")
        postponed = await later.defer_async(cents=1)
        try:
            await later.defer_async(cents=2)
        except procrastinate.exceptions.AlreadyEnqueued:
            print("queued already")
        print(await jobs.cancel_job_by_id_async(postponed))
        worker = asyncio.create_task(app.run_worker_async(fetch_job_polling_interval=600, install_signal_handlers=False))
        async with asyncio.timeout(60):
            await asyncio.sleep(3)
            await charge.batch_defer_async({"cents": 3}, {"cents": 4})
            print([await finished.get() for _ in range(2)])
            await flaky.defer_async()
            print(await finished.get())
            for _ in range(2):
                periodic = charge.configure().make_new_job(cents=5, timestamp=1800000000)
                print(await jobs.defer_periodic_job(periodic, "nightly", 1800000000) is not None)
            print(await finished.get())
        worker.cancel()
        await asyncio.gather(worker, return_exceptions=True)
        print([(job.task_name, job.status, job.attempts) for job in await jobs.list_jobs_async()])
        print(await jobs.list_queues_async(), await jobs.list_locks_async(), list(await jobs.get_stalled_jobs()))
        await jobs.delete_old_jobs(nb_hours=0, include_cancelled=True)
        print(await jobs.list_tasks_async())


asyncio.run(main())
