// pgx: described and cached statements, binary values, batches, and each of its other query modes.
package main

import (
	"context"
	"errors"
	"log"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

var ctx = context.Background()
var paidAt = time.Date(2027, 1, 31, 23, 59, 0, 0, time.UTC)

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func check(holds bool, what string) {
	if !holds {
		log.Panic(what)
	}
}

// Returns the attempt that paid, or 0 if the payment had been made before.
func pay(pool *pgxpool.Pool, key string, cents int64) int {
	for attempt := 1; ; attempt++ {
		err := pgx.BeginTxFunc(ctx, pool, pgx.TxOptions{IsoLevel: pgx.Serializable}, func(tx pgx.Tx) error {
			var balance int64
			if err := tx.QueryRow(ctx, "SELECT cents FROM payer.balances WHERE account = $1", 1).Scan(&balance); err != nil {
				return err
			}
			if _, err := tx.Exec(ctx, "INSERT INTO payer.payments VALUES ($1, $2, $3, $4)", key, 19.99, paidAt, [16]byte{7}); err != nil {
				return err
			}
			if attempt == 1 {
				must(pool.Exec(ctx, "UPDATE payer.balances SET cents = cents + 1"))
			}
			batch := &pgx.Batch{}
			batch.Queue("UPDATE payer.balances SET cents = $1 WHERE account = 1", balance-cents)
			batch.Queue("UPDATE payee.balances SET cents = cents + $1 WHERE account = 1", cents)
			return tx.SendBatch(ctx, batch).Close()
		})
		var refusal *pgconn.PgError
		switch {
		case err == nil:
			return attempt
		case errors.As(err, &refusal) && refusal.Code == "23505":
			return 0
		case refusal == nil || refusal.Code != "40001" || attempt == 10:
			log.Panic(err)
		}
	}
}

func main() {
	pool := must(pgxpool.New(ctx, ""))
	check(pool.Ping(ctx) == nil, "ping")
	check(pay(pool, "first", 1999) >= 2, "the first attempt should conflict")
	check(pay(pool, "first", 1999) == 0, "paid twice")

	for _, mode := range []pgx.QueryExecMode{
		pgx.QueryExecModeCacheStatement, pgx.QueryExecModeCacheDescribe, pgx.QueryExecModeDescribeExec,
		pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol,
	} {
		var amount string
		var at time.Time
		row := pool.QueryRow(ctx, "SELECT amount, at FROM payer.payments WHERE key = $1 AND at <= $2", mode, "first", paidAt)
		must(0, row.Scan(&amount, &at))
		check(amount == "19.99" && at.Equal(paidAt), mode.String())
	}

	must(pool.Exec(ctx, "CREATE TABLE payee.notes (id bigint PRIMARY KEY, note text)"))
	notes := pgx.CopyFromSlice(50000, func(n int) ([]any, error) { return []any{n, "a note"}, nil })
	check(must(pool.CopyFrom(ctx, pgx.Identifier{"payee", "notes"}, []string{"id", "note"}, notes)) == 50000, "copied")
}
