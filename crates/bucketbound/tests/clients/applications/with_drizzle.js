// Drizzle pushes a schema, finds nothing more to push, and runs a relational query.
const { pushSchema } = require("drizzle-kit/api");
const { relations, sql } = require("drizzle-orm");
const { drizzle } = require("drizzle-orm/node-postgres");
const pg = require("drizzle-orm/pg-core");

const customers = pg.pgTable("customers", {
  id: pg.serial().primaryKey(),
  email: pg.varchar({ length: 100 }).notNull().unique(),
  created: pg.timestamp({ withTimezone: true }).defaultNow(),
});
const invoices = pg.pgTable(
  "invoices",
  {
    id: pg.integer().primaryKey().generatedAlwaysAsIdentity(),
    customer: pg.integer().references(() => customers.id, { onDelete: "cascade" }),
    total: pg.numeric({ precision: 12, scale: 2 }).default("0"),
  },
  (table) => [pg.index("by_customer").on(table.customer), pg.check("positive", sql`${table.total} >= 0`)],
);
const schema = {
  customers,
  invoices,
  has: relations(customers, ({ many }) => ({ invoices: many(invoices) })),
  belongs: relations(invoices, ({ one }) => ({ payer: one(customers, { fields: [invoices.customer], references: [customers.id] }) })),
};

(async () => {
  const db = drizzle({ connection: {}, schema });
  const plan = async () => {
    // It draws a spinner.
    const write = process.stdout.write;
    process.stdout.write = () => true;
    return pushSchema(schema, db).finally(() => (process.stdout.write = write));
  };
  await (await plan()).apply();
  console.log((await plan()).statementsToExecute);
  const [{ id }] = await db.insert(customers).values({ email: "a@example.com" }).returning();
  await db.insert(invoices).values([{ customer: id, total: "19.99" }, { customer: id }]);
  const query = { columns: { email: true }, with: { invoices: { orderBy: invoices.id } } };
  console.log(JSON.stringify(await db.query.customers.findMany(query)));
  await db.$client.end();
})();
