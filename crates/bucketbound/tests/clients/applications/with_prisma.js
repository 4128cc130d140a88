// Prisma migrates twice by way of a shadow database, finds nothing to push, reads the schema back, and runs queries.
const { execFileSync } = require("child_process");
const fs = require("fs");
const { PrismaPg } = require("@prisma/adapter-pg");

const { PGHOST, PGPORT, PGDATABASE, NODE_PATH } = process.env;
const url = `postgresql://postgres@${PGHOST}:${PGPORT}/${PGDATABASE}`;
const schema = (labels, fields) => `
generator client {
  provider = "prisma-client-js"
  output   = "./client"
}
datasource db {
  provider = "postgresql"
}
enum Status {
  ${labels.join("\n  ")}
}
model Customer {
  id       Int       @id @default(autoincrement())
  email    String    @unique @db.VarChar(100)
  tags     String[]
  meta     Json?
  invoices Invoice[]
  ${fields}
}
model Invoice {
  id         String   @id @default(uuid()) @db.Uuid
  total      Decimal  @db.Decimal(12, 2)
  status     Status   @default(OPEN)
  customerId Int
  customer   Customer @relation(fields: [customerId], references: [id], onDelete: Cascade)
  @@index([customerId, status(sort: Desc)])
}`;

function prisma(...words) {
  const env = { ...process.env, CHECKPOINT_DISABLE: "1", PRISMA_HIDE_UPDATE_MESSAGE: "1" };
  const printed = execFileSync(`${NODE_PATH}/.bin/prisma`, words, { env, encoding: "utf8" });
  // Some lines have the port or a time.
  console.log(printed.replace(/^.*(Datasource|\d{14}| in \d).*\n/gm, ""));
}

async function main() {
  fs.symlinkSync(NODE_PATH, "node_modules");
  fs.writeFileSync("prisma.config.ts", `export default { schema: "schema.prisma", datasource: { url: "${url}" } };`);
  fs.writeFileSync("schema.prisma", schema(["OPEN", "PAID"], ""));
  prisma("migrate", "dev", "--name", "first");
  fs.writeFileSync("schema.prisma", schema(["OPEN", "PAID", "VOID"], 'name String @default("none")'));
  prisma("migrate", "dev", "--name", "second");
  prisma("db", "push");
  prisma("db", "pull", "--print");
  prisma("generate");

  const { PrismaClient } = require(`${process.cwd()}/client`);
  const client = new PrismaClient({ adapter: new PrismaPg({ connectionString: url }) });
  const invoices = { create: [{ total: 1.5 }, { total: 2, status: "PAID" }] };
  await client.customer.create({ data: { email: "a", tags: ["x"], meta: { a: 1 }, invoices } });
  await client.$transaction(async (transaction) => {
    await transaction.customer.upsert({ where: { email: "a" }, create: { email: "a" }, update: { name: "b" } });
    await transaction.invoice.updateMany({ data: { total: { increment: 1 } } });
  });
  const where = { tags: { has: "x" }, meta: { path: ["a"], equals: 1 }, email: { contains: "A", mode: "insensitive" } };
  console.log(await client.customer.findMany({ where, select: { name: true, _count: true } }));
  console.log(await client.invoice.groupBy({ by: ["status"], _sum: { total: true }, orderBy: { status: "asc" } }));
  await client.$disconnect();
}

main();
