// Knex migrates under its lock, reads columns back, queries, and rolls the migrations back.
const knex = require("knex")({ client: "pg", connection: {} });

const migrations = {
  create: {
    up: (knex) =>
      knex.schema.createSchema("ledger").withSchema("ledger").createTable("invoices", (table) => {
        table.increments();
        table.string("number").notNullable().unique().comment("As printed");
        table.decimal("total", 12, 2).defaultTo(0).checkPositive();
        table.enu("status", ["open", "paid"]).defaultTo("open");
      }),
    down: (knex) => knex.schema.dropSchema("ledger", true),
  },
  widen: {
    up: (knex) => knex.schema.withSchema("ledger").alterTable("invoices", (table) => table.text("number").alter()),
    down: async () => {},
  },
};
const migrationSource = {
  getMigrations: async () => Object.keys(migrations),
  getMigrationName: (name) => name,
  getMigration: (name) => migrations[name],
};

(async () => {
  console.log(await knex.migrate.latest({ migrationSource }), await knex.migrate.latest({ migrationSource }));
  const invoices = () => knex("invoices").withSchema("ledger");
  console.log(await invoices().columnInfo());
  await invoices().insert({ number: "A1", total: 19.99 });
  console.log(await invoices().insert({ number: "A1", total: 5 }).onConflict("number").merge().returning("*"));
  console.log(await knex.migrate.rollback({ migrationSource }));
  await knex.destroy();
})();
