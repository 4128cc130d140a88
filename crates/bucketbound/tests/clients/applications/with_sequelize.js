// Sequelize creates its tables, alters them to match a second time, reads them back, and queries.
const { Sequelize, DataTypes } = require("sequelize");

const { PGDATABASE, PGUSER, PGPASSWORD, PGHOST: host, PGPORT: port } = process.env;
const sequelize = new Sequelize(PGDATABASE, PGUSER, PGPASSWORD, { dialect: "postgres", host, port, logging: false });
const Customer = sequelize.define("customer", {
  email: { type: DataTypes.STRING, allowNull: false, unique: true },
  details: DataTypes.JSONB,
});
const Invoice = sequelize.define(
  "invoice",
  { total: { type: DataTypes.DECIMAL(12, 2), defaultValue: 0 }, due: DataTypes.DATEONLY },
  { indexes: [{ fields: ["due"] }] },
);
Customer.hasMany(Invoice, { onDelete: "CASCADE" });

(async () => {
  await sequelize.sync();
  await sequelize.sync({ alter: true });
  const tables = sequelize.getQueryInterface();
  console.log((await tables.showAllTables()).sort(), await tables.describeTable("customers"));
  console.log((await tables.showIndex("invoices")).map((index) => index.definition));
  console.log(await tables.getForeignKeyReferencesForTable("invoices"));
  await sequelize.transaction((transaction) => {
    const invoices = [{ total: "19.99", due: "2027-01-31" }, { total: 5 }];
    return Customer.create({ email: "a@example.com", details: { plan: "gold" }, invoices }, { include: Invoice, transaction });
  });
  await Customer.upsert({ id: 1, email: "b@example.com" });
  const { count, rows } = await Customer.findAndCountAll({ where: { "details.plan": "gold" }, include: Invoice, limit: 1 });
  console.log(count, rows[0].email, await Invoice.sum("total"));
  for (const defaults of [{ details: {} }, {}, { id: 1 }]) {
    const found = Customer.findOrCreate({ where: { email: `${defaults.id ?? "c"}@example.com` }, defaults });
    console.log(await found.then(([customer, isNew]) => [customer.email, isNew], (error) => [error.name, error.fields]));
  }
  await sequelize.drop();
  await sequelize.close();
})();
