// Pays through the manual's loop for Prisma, which has no hooks. See ../loops.rs.
const { execFileSync } = require("child_process");
const fs = require("fs");
const readline = require("readline");
const { PrismaPg } = require("@prisma/adapter-pg");

const { retrying, sqlstate } = new Function(`${process.env.LOOP}; return { retrying, sqlstate };`)();
const SCHEMA = `
generator client {
  provider = "prisma-client-js"
  output   = "./client"
}
datasource db {
  provider = "postgresql"
}
model account {
  id    Int @id
  cents Int
}`;

async function main() {
  process.chdir(fs.mkdtempSync("prisma"));
  fs.symlinkSync(process.env.NODE_PATH, "node_modules");
  fs.writeFileSync("schema.prisma", SCHEMA);
  execFileSync("node_modules/.bin/prisma", ["generate"], { env: { ...process.env, CHECKPOINT_DISABLE: "1" } });
  const { PrismaClient } = require(`${process.cwd()}/client`);
  const prisma = new PrismaClient({ adapter: new PrismaPg({}) });
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [invoice, hasKey] = line.split(" ");
    const pay = async (tx) => {
      const { cents } = await tx.account.findFirst();
      await tx.account.updateMany({ data: { cents: cents - 1 } });
      await tx.$executeRaw`INSERT INTO charge VALUES (${invoice})`;
      if (invoice === "careless") await tx.$executeRawUnsafe(process.env.HOOK).catch(() => {});
      return "paid";
    };
    const failed = (error) => `failed ${sqlstate(error) || JSON.stringify(error.message)}`;
    console.log((await retrying(prisma, pay, hasKey && invoice).catch(failed)) ?? "repeated");
  }
  await prisma.$disconnect();
}

main();
