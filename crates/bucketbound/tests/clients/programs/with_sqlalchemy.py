"""SQLAlchemy: create_all, then the ORM's reads and writes, with a database for each schema."""

from datetime import date
from decimal import Decimal

from sqlalchemy import BigInteger, ForeignKey, Numeric, String, create_engine, exc, func, select, update
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column, relationship


class Base(DeclarativeBase):
    pass


class Balance:
    account: Mapped[int] = mapped_column(BigInteger, primary_key=True)
    cents: Mapped[int] = mapped_column(BigInteger)


class Payer(Balance, Base):
    __tablename__, __table_args__ = "balances", {"schema": "payer"}


class Payee(Balance, Base):
    __tablename__, __table_args__ = "balances", {"schema": "payee"}


class Invoice(Base):
    __tablename__ = "invoices"
    id: Mapped[int] = mapped_column(primary_key=True)
    key: Mapped[str] = mapped_column(String(40), unique=True)
    due: Mapped[date] = mapped_column(index=True)
    lines: Mapped[list["Line"]] = relationship(cascade="all, delete-orphan")


class Line(Base):
    __tablename__ = "lines"
    id: Mapped[int] = mapped_column(primary_key=True)
    invoice_id: Mapped[int] = mapped_column(ForeignKey("invoices.id"))
    amount: Mapped[Decimal] = mapped_column(Numeric(12, 2))


engine = create_engine(
    "postgresql+psycopg://",
    isolation_level="SERIALIZABLE",
    pool_pre_ping=True,
    connect_args={"options": "-c search_path=payer"},
)
# The second time, it must find that the tables are there.
Base.metadata.create_all(engine)
Base.metadata.create_all(engine)


def pay(key, cents):
    for attempt in range(1, 10):
        try:
            with Session(engine) as session, session.begin():
                payer = session.get(Payer, 1)
                lines = [Line(amount=Decimal("10.00")), Line(amount=Decimal("9.99"))]
                session.add(Invoice(key=key, due=date(2027, 1, 31), lines=lines))
                session.flush()
                if attempt == 1:
                    with engine.begin() as other:
                        other.execute(update(Payer).values(cents=Payer.cents + 1))
                payer.cents -= cents
                session.get(Payee, 1).cents += cents
            return attempt
        except exc.IntegrityError:
            return "already paid"
        except exc.OperationalError as error:
            assert error.orig.sqlstate == "40001", error


assert pay("first", 1999) >= 2
assert pay("first", 1999) == "already paid"
with Session(engine) as session, session.begin():
    totals = select(Invoice.key, func.sum(Line.amount)).join(Invoice.lines).group_by(Invoice.key)
    assert session.execute(totals).all() == [("first", Decimal("19.99"))]
    session.delete(session.scalars(select(Invoice).where(Invoice.key.in_(["first"]))).one())
    assert session.scalar(select(func.count()).select_from(Line)) == 0
