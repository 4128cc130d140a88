"""asyncpg: everything binary and typed by Describe, Flush without Sync, portals read in parts."""

import asyncio
from datetime import datetime, timezone
from decimal import Decimal
from uuid import uuid4

import asyncpg

details = (Decimal("19.99"), datetime(2027, 1, 31, 23, 59, tzinfo=timezone.utc), uuid4())


async def pay(pool, key, cents):
    for attempt in range(1, 10):
        try:
            async with pool.acquire() as connection, connection.transaction(isolation="serializable"):
                balance = await connection.fetchval("SELECT cents FROM payer.balances WHERE account = $1", 1)
                await connection.execute("INSERT INTO payer.payments VALUES ($1, $2, $3, $4)", key, *details)
                if attempt == 1:
                    await pool.execute("UPDATE payer.balances SET cents = cents + 1")
                await connection.execute("UPDATE payer.balances SET cents = $1 WHERE account = 1", balance - cents)
                await connection.execute("UPDATE payee.balances SET cents = cents + $1 WHERE account = 1", cents)
            return attempt
        except asyncpg.SerializationError:
            continue
        except asyncpg.UniqueViolationError:
            return "already paid"


async def main():
    async with asyncpg.create_pool(min_size=2, max_size=2) as pool:
        assert await pay(pool, "first", 1999) >= 2
        assert await pay(pool, "first", 1999) == "already paid"
        assert tuple(await pool.fetchrow("SELECT amount, at, reference FROM payer.payments")) == details

        await pool.execute("CREATE TABLE payee.notes (id bigint PRIMARY KEY, note text)")
        await pool.executemany("INSERT INTO payee.notes VALUES ($1, $2)", [(n, "é") for n in range(100)])
        await pool.copy_records_to_table("notes", schema_name="payee", records=[(100, None)])
        assert await pool.fetchval("SELECT count(*) FROM payee.notes WHERE id = ANY ($1::bigint[])", [1, 100, 101]) == 2
        async with pool.acquire() as connection:
            async with connection.transaction():
                rows = connection.cursor("SELECT id FROM payee.notes ORDER BY id", prefetch=7)
                assert [row["id"] async for row in rows] == list(range(101))
            # The driver prepares a statement again when its columns have changed.
            assert len(await connection.fetchrow("SELECT * FROM payee.notes")) == 2
            await connection.execute("ALTER TABLE payee.notes ADD COLUMN due date")
            assert len(await connection.fetchrow("SELECT * FROM payee.notes")) == 3


asyncio.run(main())
