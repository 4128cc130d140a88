// TypeORM synchronizes a schema, then a changed one, and each time finds nothing left to do.
const { DataSource, EntitySchema } = require("typeorm");

const entities = (later) => [
  new EntitySchema({
    name: "customer",
    columns: {
      id: { type: "int", primary: true, generated: true },
      email: { type: "varchar", length: 100, unique: true, comment: "In lower case" },
      tags: { type: "text", array: true, default: "{}" },
      created: { type: "timestamptz", createDate: true },
      ...(later && { details: { type: "jsonb", nullable: true } }),
    },
    relations: { invoices: { type: "one-to-many", target: "invoice", inverseSide: "customer", cascade: true } },
  }),
  new EntitySchema({
    name: "invoice",
    schema: "ledger",
    columns: {
      id: { type: "bigint", primary: true, generated: "identity", generatedIdentity: "BY DEFAULT" },
      total: { type: "numeric", precision: 12, scale: 2, default: later ? 1 : 0 },
    },
    relations: { customer: { type: "many-to-one", target: "customer", onDelete: "CASCADE" } },
    indices: [{ columns: ["total"], where: "total > 0" }],
    checks: [{ expression: "total >= 0" }],
  }),
];

(async () => {
  for (const later of [false, true]) {
    const source = await new DataSource({ type: "postgres", entities: entities(later) }).initialize();
    const pending = async () => (await source.driver.createSchemaBuilder().log()).upQueries.map((it) => it.query);
    await source.query("CREATE SCHEMA IF NOT EXISTS ledger");
    console.log(await pending());
    await source.synchronize();
    console.log(await pending());
    const customers = source.getRepository("customer");
    await customers.save({ email: `${later}@example.com`, invoices: [{ total: "19.99" }] });
    const found = await customers.find({ relations: { invoices: true }, order: { id: "DESC" }, take: 1 });
    console.log(found[0].email, found[0].invoices);
    if (later) await source.dropDatabase();
    await source.destroy();
  }
})();
