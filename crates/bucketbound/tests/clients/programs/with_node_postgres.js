// node-postgres: everything as text with no declared types, and values typed by their columns.

const assert = require('node:assert/strict')
const { randomUUID } = require('node:crypto')
const { Pool } = require('pg')

const pool = new Pool()
const details = { amount: '19.99', at: new Date('2027-01-31T23:59:00Z'), reference: randomUUID() }

async function pay(key, cents) {
  const client = await pool.connect()
  try {
    for (let attempt = 1; attempt < 10; attempt++) {
      try {
        await client.query('BEGIN ISOLATION LEVEL SERIALIZABLE')
        const text = 'SELECT cents FROM payer.balances WHERE account = $1'
        const { rows } = await client.query({ name: 'balance', text, values: [1] })
        await client.query('INSERT INTO payer.payments VALUES ($1, $2, $3, $4)', [key, ...Object.values(details)])
        if (attempt === 1) await pool.query('UPDATE payer.balances SET cents = cents + 1')
        await client.query('UPDATE payer.balances SET cents = $1 WHERE account = 1', [rows[0].cents - cents])
        await client.query('UPDATE payee.balances SET cents = cents + $1 WHERE account = 1', [cents])
        await client.query('COMMIT')
        return attempt
      } catch (error) {
        await client.query('ROLLBACK')
        if (error.code === '23505' && error.constraint === 'payments_pkey') return 'already paid'
        if (error.code !== '40001') throw error
      }
    }
  } finally {
    client.release()
  }
}

async function main() {
  assert.ok((await pay('first', 1999)) >= 2)
  assert.equal(await pay('first', 1999), 'already paid')
  const found = await pool.query('SELECT amount, at, reference FROM payer.payments WHERE key = ANY ($1)', [['first']])
  assert.deepEqual(found.rows, [details])
  const typed = await pool.query('SELECT cents, 1 AS small, cents > 0 AS rich FROM payee.balances')
  assert.deepEqual(typed.rows, [{ cents: '1999', small: 1, rich: true }])
  await pool.end()
}

main()
