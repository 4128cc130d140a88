"""Alembic builds a schema from SQLAlchemy's models, then changes it, and each time finds nothing left to do."""

import sqlalchemy as sa
from alembic.autogenerate import compare_metadata, produce_migrations
from alembic.migration import MigrationContext
from alembic.operations import Operations
from alembic.operations.ops import OpContainer
from sqlalchemy.dialects import postgresql as pg


def models(later):
    metadata = sa.MetaData()
    sa.Table(
        "customers",
        metadata,
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("email", sa.String(200 if later else 100), nullable=False, comment="In lower case"),
        sa.Column("tags", pg.ARRAY(sa.Text), server_default="{}"),
        sa.Column("details", pg.JSONB),
        sa.Column("created", sa.DateTime(timezone=True), server_default=sa.func.now()),
        sa.UniqueConstraint("email", name="one_email"),
        sa.Index("by_email", sa.func.lower(sa.column("email"))),
        comment="Who pays",
    )
    sa.Table(
        "invoices",
        metadata,
        sa.Column("id", sa.BigInteger, sa.Identity(start=1000), primary_key=True),
        sa.Column("customer", sa.ForeignKey("customers.id", ondelete="CASCADE", name="payer"), nullable=False, index=True),
        sa.Column("total", sa.Numeric(12, 2), sa.CheckConstraint("total >= 0", name="positive"), server_default="0"),
        sa.Column("cents", sa.BigInteger, sa.Computed("total * 100")),
        sa.Column("status" if later else "paid", sa.String(10) if later else sa.Boolean),
        schema="ledger",
    )
    return metadata


def apply(operations, step):
    if isinstance(step, OpContainer):
        for inner in step.ops:
            apply(operations, inner)
    else:
        print(type(step).__name__)
        operations.invoke(step)


engine = sa.create_engine("postgresql+psycopg://")
for later in (False, True):
    with engine.begin() as connection:
        connection.execute(sa.schema.CreateSchema("ledger", if_not_exists=True))
        context = MigrationContext.configure(connection, opts={"include_schemas": True, "compare_server_default": True})
        context._ensure_version_table()
        apply(Operations(context), produce_migrations(context, models(later)).upgrade_ops)
    with engine.connect() as connection:
        context = MigrationContext.configure(connection, opts={"include_schemas": True, "compare_server_default": True})
        assert compare_metadata(context, models(later)) == []

with engine.begin() as connection:
    connection.execute(sa.text("CREATE VIEW owed AS SELECT customer, sum(total) FROM ledger.invoices GROUP BY 1"))
    found, inspector = sa.MetaData(), sa.inspect(connection)
    found.reflect(connection, schema="ledger")
    for table in found.sorted_tables:
        print(sorted(str(sa.schema.CreateTable(table).compile(engine)).replace(",", "").split("\n")))
        print(inspector.get_indexes(table.name, table.schema), inspector.get_table_comment(table.name, table.schema))
    print(inspector.get_schema_names(), inspector.get_sequence_names(), inspector.get_view_definition("owed"))
    customers, invoices = found.tables["customers"], found.tables["ledger.invoices"]
    payer = connection.scalar(customers.insert().values(email="a@example.com").returning(customers.c.id))
    connection.execute(invoices.insert(), [{"customer": payer, "total": total} for total in ("19.99", "5")])
    print(connection.execute(sa.select(customers.c.email, invoices).join(invoices).order_by(invoices.c.id)).all())
