"""django-tenants keeps users and plans in `public`, and gives each merchant a schema whose invoices refer to them.

It connects to `postgres`, where each of those schemas is a database.
"""

import os
import sys
from decimal import Decimal
from pathlib import Path

import django
from django.conf import settings
from django.core.management import call_command

FILES = {
    "customers/models.py": """
from django.db import models
from django_tenants.models import DomainMixin, TenantMixin

class Plan(models.Model):
    code = models.CharField(max_length=12, primary_key=True)
    rate = models.DecimalField(max_digits=5, decimal_places=2)

class Merchant(TenantMixin):
    name = models.CharField(max_length=80)
    auto_drop_schema = True

class Domain(DomainMixin):
    pass
""",
    "billing/models.py": """
from django.conf import settings
from django.db import models

class Invoice(models.Model):
    author = models.ForeignKey(settings.AUTH_USER_MODEL, models.CASCADE, related_name="invoices")
    watchers = models.ManyToManyField(settings.AUTH_USER_MODEL, related_name="watched")
    total = models.DecimalField(max_digits=12, decimal_places=2)
""",
    "billing/admin.py": """
from django.contrib import admin
from billing.models import Invoice

@admin.register(Invoice)
class InvoiceAdmin(admin.ModelAdmin):
    list_display = ["id", "author", "total"]
    list_filter = ["author"]
    search_fields = ["author__username"]
""",
    "urls.py": """
from django.contrib import admin
from django.urls import path

urlpatterns = [path("admin/", admin.site.urls)]
""",
}
# Each is a later migration of tables that have rows.
LATER = [
    "migrations.AddField('invoice', 'plan', models.ForeignKey('customers.plan', models.PROTECT, default='gold'))",
    "migrations.AddField('invoice', 'payer', models.ForeignKey('auth.user', models.SET_NULL, null=True, related_name='+'))",
    "migrations.AlterField('invoice', 'payer', models.ForeignKey('auth.user', models.CASCADE, default=1, related_name='+'))",
    "migrations.RenameField('invoice', 'payer', 'debtor')",
    "migrations.RemoveField('invoice', 'debtor')",
    "migrations.RemoveField('invoice', 'plan')",
]

for name, text in FILES.items():
    Path(name).parent.mkdir(exist_ok=True)
    Path(name).write_text(text)
sys.path.insert(0, os.getcwd())
SHARED = ["django_tenants", "customers", *(f"django.contrib.{it}" for it in ("contenttypes", "auth", "sessions", "messages"))]
OWN = ["django.contrib.admin", "billing"]
settings.configure(
    DATABASES={"default": {"ENGINE": "django_tenants.postgresql_backend", "NAME": "postgres", "ATOMIC_REQUESTS": True}},
    DATABASE_ROUTERS=["django_tenants.routers.TenantSyncRouter"],
    SHARED_APPS=SHARED,
    TENANT_APPS=OWN,
    INSTALLED_APPS=SHARED + OWN,
    TENANT_MODEL="customers.Merchant",
    TENANT_REJECT_EXISTING_SCHEMA=True,
    TENANT_DOMAIN_MODEL="customers.Domain",
    MIDDLEWARE=[
        "django_tenants.middleware.main.TenantMainMiddleware",
        "django.contrib.sessions.middleware.SessionMiddleware",
        "django.contrib.auth.middleware.AuthenticationMiddleware",
        "django.contrib.messages.middleware.MessageMiddleware",
    ],
    TEMPLATES=[
        {
            "BACKEND": "django.template.backends.django.DjangoTemplates",
            "APP_DIRS": True,
            "OPTIONS": {
                "context_processors": [
                    "django.template.context_processors.request",
                    "django.contrib.auth.context_processors.auth",
                    "django.contrib.messages.context_processors.messages",
                ]
            },
        }
    ],
    ROOT_URLCONF="urls",
    STATIC_URL="/static/",
    ALLOWED_HOSTS=[".test"],
    SECRET_KEY="only for this test",
    PASSWORD_HASHERS=["django.contrib.auth.hashers.MD5PasswordHasher"],
    DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    USE_TZ=True,
)
django.setup()

from billing.models import Invoice
from customers.models import Domain, Merchant, Plan
from django.contrib.admin.models import LogEntry
from django.contrib.auth.models import User
from django.db import IntegrityError, connection, models, transaction
from django.test import Client
from django.test.utils import setup_test_environment
from django_tenants.utils import schema_exists, tenant_context

call_command("makemigrations", "customers", "billing")
call_command("migrate_schemas", "--shared")
Plan.objects.create(code="gold", rate=Decimal("0.20"))
ada, bob = User.objects.create_superuser("ada", password="flour"), User.objects.create_user("bob")
merchants = [Merchant.objects.create(schema_name=name, name=name.title()) for name in ("bakery", "mill")]
for merchant in merchants:
    Domain.objects.create(domain=f"{merchant.schema_name}.test", tenant=merchant)
bakery, mill = merchants
print(schema_exists("mill"), schema_exists("mill", case_sensitive=False), schema_exists("forge"))

with tenant_context(mill):
    Invoice.objects.create(author=ada, total=5).watchers.add(ada, bob)
    Invoice.objects.bulk_create(Invoice(author=bob, total=total) for total in (7, 11))
    with transaction.atomic():
        Invoice.objects.create(author=User.objects.create_user("cy"), total=13)
    with transaction.atomic():
        Invoice.objects.create(author_id=40, total=17)
        User.objects.create_user("late", id=40)
    for attempt in (transaction.atomic(), tenant_context(mill)):
        try:
            with attempt:
                Invoice.objects.filter(total=5).update(author_id=99)
        except IntegrityError as error:
            print(error)
    print(User.objects.count(), User.objects.filter(invoices__total__gt=6).distinct().count())
    print([(it.author.username, it.total) for it in Invoice.objects.select_related("author").order_by("total")])
    print(list(User.objects.annotate(owed=models.Sum("invoices__total")).order_by("id").values_list("username", "owed")))
    print([sorted(user.username for user in it.watchers.all()) for it in Invoice.objects.prefetch_related("watchers").order_by("total")])
    print(User.objects.create_user("brief").delete()[0])
    with connection.cursor() as cursor:
        print(sorted(connection.introspection.table_names(cursor)))
        print(sorted(connection.introspection.get_constraints(cursor, "billing_invoice").items()))

setup_test_environment()
for host in ("bakery.test", "mill.test"):
    browser = Client(headers={"host": host})
    print(browser.post("/admin/login/", {"username": "ada", "password": "flour"}).status_code, browser.get("/admin/").status_code)
    print(browser.post("/admin/billing/invoice/add/", {"author": bob.id, "watchers": [ada.id], "total": "19.99"}).status_code)
    listed = browser.get("/admin/billing/invoice/", {"q": "bo", "o": "2.3"}).context["cl"].result_list
    print([(it.author.username, it.total) for it in listed])
    page = f"/admin/billing/invoice/{listed[len(listed) - 1].id}"
    print(browser.get(f"{page}/change/").status_code, browser.get(f"{page}/history/").status_code)
    print(browser.post(f"{page}/change/", {"author": ada.id, "watchers": [bob.id], "total": "20"}).status_code)
    print(browser.post(f"{page}/delete/", {"post": "yes"}).status_code)
    print(browser.get("/admin/auth/user/").context["cl"].result_count, browser.get("/admin/").status_code)
    print(list(LogEntry.objects.order_by("id").values_list("user__username", "content_type__model", "action_flag")))
print(Client(headers={"host": "forge.test"}).get("/admin/").status_code)

connection.set_schema_to_public()
for number, operation in enumerate(LATER, 2):
    before = "0001_initial" if number == 2 else f"{number - 1:04}_later"
    Path(f"billing/migrations/{number:04}_later.py").write_text(
        "from django.db import migrations, models\n"
        "class Migration(migrations.Migration):\n"
        f"    dependencies = [('billing', '{before}'), ('customers', '0001_initial')]\n"
        f"    operations = [{operation}]\n"
    )
call_command("migrate_schemas")
with tenant_context(mill):
    print(Invoice.objects.aggregate(models.Sum("total")))
bakery.delete()
print(schema_exists("bakery"), list(Merchant.objects.values_list("name")))
call_command("migrate_schemas", "billing", "zero")
