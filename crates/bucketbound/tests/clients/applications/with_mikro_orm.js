// MikroORM creates a schema, finds nothing to update, and queries.
const { EntitySchema, MikroORM } = require("@mikro-orm/postgresql");

const Customer = new EntitySchema({
  name: "Customer",
  properties: {
    id: { type: "number", primary: true },
    email: { type: "string", unique: true, comment: "In lower case" },
    invoices: { kind: "1:m", entity: "Invoice", mappedBy: "customer" },
  },
});
const Invoice = new EntitySchema({
  name: "Invoice",
  schema: "ledger",
  checks: [{ name: "positive", expression: "total >= 0" }],
  properties: {
    id: { type: "number", primary: true },
    customer: { kind: "m:1", entity: "Customer", index: true, deleteRule: "cascade" },
    total: { type: "decimal", precision: 12, scale: 2, default: 0 },
  },
});

(async () => {
  const { PGDATABASE: dbName, PGHOST: host, PGPORT: port, PGPASSWORD: password } = process.env;
  const orm = await MikroORM.init({ entities: [Customer, Invoice], dbName, host, port, password });
  await orm.schema.updateSchema();
  console.log([await orm.schema.getUpdateSchemaSQL()]);
  const manager = orm.em.fork();
  manager.create(Customer, { email: "a@example.com", invoices: [{ total: "19.99" }] });
  await manager.flush();
  console.log(JSON.stringify(await orm.em.fork().findAll(Customer, { populate: ["invoices"] })));
  await orm.schema.dropSchema();
  await orm.close();
})();
