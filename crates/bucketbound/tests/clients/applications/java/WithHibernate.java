import jakarta.persistence.*;
import java.math.BigDecimal;
import java.sql.*;
import java.time.LocalDate;
import java.util.*;
import org.hibernate.cfg.Configuration;

/** Hibernate creates a schema, updates and validates it, and queries. Then JDBC's metadata describes it. */
public class WithHibernate {
    @Entity(name = "Customer")
    public static class Customer {
        @Id @GeneratedValue Long id;
        @Column(nullable = false, unique = true) String email;
        @Version int version;
        @OneToMany(mappedBy = "customer", cascade = CascadeType.ALL) List<Invoice> invoices = new ArrayList<>();
    }

    @Entity(name = "Invoice")
    @Table(indexes = @Index(name = "by_due", columnList = "due desc"))
    public static class Invoice {
        @Id @GeneratedValue(strategy = GenerationType.IDENTITY) Long id;
        @ManyToOne(optional = false) Customer customer;
        @Column(precision = 12, scale = 2) BigDecimal total = new BigDecimal("19.99");
        LocalDate due = LocalDate.of(2027, 1, 31);
    }

    static void print(ResultSet rows) throws SQLException {
        while (rows.next()) {
            for (int at = 1; at <= rows.getMetaData().getColumnCount(); at++) {
                // They are the planner's estimates.
                if (!List.of("PAGES", "CARDINALITY").contains(rows.getMetaData().getColumnLabel(at).toUpperCase())) {
                    System.out.print(rows.getString(at) + "|");
                }
            }
            System.out.println();
        }
    }

    public static void main(String[] arguments) throws Exception {
        // A program that is run from its source has a class loader of its own.
        Thread.currentThread().setContextClassLoader(WithHibernate.class.getClassLoader());
        for (String action : List.of("create", "update", "validate")) {
            var configuration = new Configuration().addAnnotatedClass(Customer.class).addAnnotatedClass(Invoice.class)
                .setProperty("hibernate.connection.url", System.getenv("JDBC_URL")).setProperty("hibernate.show_sql", true)
                .setProperty("hibernate.hbm2ddl.auto", action).setProperty("hibernate.hbm2ddl.halt_on_error", true);
            try (var factory = configuration.buildSessionFactory()) {
                factory.inTransaction(session -> {
                    Customer customer = new Customer();
                    customer.email = action;
                    customer.invoices.add(new Invoice());
                    customer.invoices.get(0).customer = customer;
                    session.persist(customer);
                    session.flush();
                    session.lock(customer, LockModeType.PESSIMISTIC_WRITE);
                    String owed = "select sum(i.total) from Customer c join c.invoices i where year(i.due) = :year";
                    System.out.println(session.createQuery(owed, BigDecimal.class).setParameter("year", 2027).getSingleResult());
                });
            }
        }
        try (Connection connection = DriverManager.getConnection(System.getenv("JDBC_URL"))) {
            DatabaseMetaData metadata = connection.getMetaData();
            print(metadata.getSchemas());
            print(metadata.getTables(null, "public", "%", null));
            print(metadata.getColumns(null, "public", "invoice", "%"));
            print(metadata.getPrimaryKeys(null, "public", "invoice"));
            print(metadata.getImportedKeys(null, "public", "invoice"));
            print(metadata.getExportedKeys(null, "public", "customer"));
            print(metadata.getIndexInfo(null, "public", "invoice", false, true));
            print(metadata.getBestRowIdentifier(null, "public", "invoice", 0, false));
            print(metadata.getTablePrivileges(null, "public", "invoice"));
            print(metadata.getFunctions(null, "public", "%"));
            print(metadata.getProcedures(null, "public", "%"));
            print(metadata.getUDTs(null, "public", "%", null));
            System.out.println(metadata.getTypeInfo().next() + " " + metadata.getSQLKeywords() + " " + metadata.getMaxColumnsInIndex());
        }
    }
}
