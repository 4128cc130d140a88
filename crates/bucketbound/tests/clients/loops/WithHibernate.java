import java.io.*;
import java.sql.SQLException;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.*;
import java.util.function.Function;
import java.util.stream.Stream;
import org.hibernate.*;
import org.hibernate.cfg.Configuration;
import org.hibernate.resource.transaction.spi.TransactionStatus;

/** Pays through the manual's loop for Hibernate. See ../loops.rs. */
public class WithHibernate {
    // LOOP

    static String pay(Session session, String invoice) {
        int cents = session.createNativeQuery("SELECT cents FROM account", Integer.class).getSingleResult();
        session.createNativeMutationQuery("UPDATE account SET cents = " + (cents - 1)).executeUpdate();
        session.createNativeMutationQuery("INSERT INTO charge VALUES (:it)").setParameter("it", invoice).executeUpdate();
        session.getTransaction().runAfterCompletion(status -> {
            if (status == TransactionStatus.COMMITTED) {
                session.getFactory().inTransaction(it -> it.createNativeMutationQuery(System.getenv("HOOK")).executeUpdate());
            }
        });
        try {
            if (invoice.equals("careless")) session.createNativeMutationQuery(System.getenv("HOOK")).executeUpdate();
        } catch (RuntimeException ignored) {
        }
        return "paid";
    }

    public static void main(String[] arguments) throws Exception {
        var configuration = new Configuration().setProperty("hibernate.connection.url", System.getenv("JDBC_URL"))
            .setProperty("hibernate.connection.provider_class", "hikaricp").setProperty("hibernate.hikari.maximumPoolSize", 2);
        try (var factory = configuration.buildSessionFactory()) {
            var lines = new BufferedReader(new InputStreamReader(System.in));
            for (String line; (line = lines.readLine()) != null; ) {
                String[] words = line.split(" ");
                try {
                    String outcome = retrying(factory, words.length > 1 ? words[0] : null, it -> pay(it, words[0]));
                    System.out.println(outcome == null ? "repeated" : outcome);
                } catch (RuntimeException error) {
                    error.printStackTrace();
                    System.out.println("failed " + sqlstate(error));
                }
            }
        }
    }
}
