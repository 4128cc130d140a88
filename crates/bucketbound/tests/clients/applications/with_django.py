"""Django migrates its own applications and one of ours, finds nothing more to migrate, reads the schema back, and queries."""

import datetime
import os
import sys
from decimal import Decimal
from pathlib import Path

import django
from django.conf import settings
from django.core.management import call_command

MODELS = """
from django.db import models

class Customer(models.Model):
    email = models.EmailField(unique=True)
    name = models.CharField(max_length=80, db_index=True, db_comment="As printed")
    details = models.JSONField(default=dict)

class Invoice(models.Model):
    customer = models.ForeignKey(Customer, models.CASCADE, related_name="invoices")
    watchers = models.ManyToManyField(Customer, related_name="watched")
    total = models.DecimalField(max_digits=12, decimal_places=2)
    due = models.DateField()
    terms = models.DurationField(null=True)
    lines = models.PositiveIntegerField(db_default=1)

    class Meta:
        indexes = [models.Index(fields=["-due"], name="unpaid", condition=models.Q(total__gt=0))]
        constraints = [models.UniqueConstraint(fields=["customer", "due"], name="one_a_day")]
"""

Path("billing").mkdir()
Path("billing/__init__.py").touch()
Path("billing/models.py").write_text(MODELS)
sys.path.insert(0, os.getcwd())
settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}},
    INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes", "django.contrib.sessions", "billing"],
    DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    USE_TZ=True,
)
django.setup()

from billing.models import Customer, Invoice
from django.contrib.auth.models import User
from django.db import connection, models, transaction
from django.db.models.functions import Rank, TruncMonth

call_command("makemigrations", "billing")
call_command("migrate")
call_command("migrate", "--check")
with connection.schema_editor() as editor:
    old, new = Invoice._meta.get_field("lines"), models.BigIntegerField(null=True)
    new.set_attributes_from_name("lines")
    editor.alter_field(Invoice, old, new)
    old, new = User._meta.get_field("id"), models.BigAutoField(primary_key=True)
    new.set_attributes_from_name("id")
    new.model = User
    editor.alter_field(User, old, new)
call_command("inspectdb")
with connection.cursor() as cursor:
    print(sorted(connection.introspection.get_constraints(cursor, "billing_invoice").items()))
    print(connection.introspection.get_sequences(cursor, "billing_invoice"))

User.objects.create_user("ada")
with transaction.atomic():
    customer, _ = Customer.objects.get_or_create(email="a@example.com", name="Ada", details={"plan": "gold"})
    days = [datetime.date(2027, month, 28) for month in (1, 2, 3)]
    Invoice.objects.bulk_create(Invoice(customer=customer, total=Decimal("19.99") * day.month, due=day) for day in days)
    Invoice.objects.select_for_update().first().watchers.add(customer)
Invoice.objects.filter(due__month=2).update(total=models.F("total") + 1, terms=datetime.timedelta(days=30))
print(list(Customer.objects.filter(details__plan="gold", name__icontains="AD").annotate(owed=models.Sum("invoices__total")).values()))
ranked = Invoice.objects.annotate(month=TruncMonth("due"), rank=models.Window(Rank(), order_by="-total")).order_by("due")
print(list(ranked.values("month", "rank", "terms")))
print([invoice.total for invoice in Invoice.objects.order_by("id").iterator(chunk_size=2)])
print(customer.delete()[0])
call_command("flush", "--no-input")
call_command("migrate", "billing", "zero")
