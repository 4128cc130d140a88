import java.nio.file.*;
import org.flywaydb.core.Flyway;

/** Flyway migrates a schema of its own making, validates it, finds nothing more to do, and cleans it. */
public class WithFlyway {
    public static void main(String[] arguments) throws Exception {
        Files.writeString(Path.of("V1__create.sql"), """
            CREATE TABLE customers (id bigserial PRIMARY KEY, email text NOT NULL UNIQUE);
            CREATE TABLE invoices (id int GENERATED ALWAYS AS IDENTITY, customer bigint REFERENCES customers, total numeric);
            CREATE SEQUENCE numbers;""");
        Files.writeString(Path.of("V2__change.sql"), "ALTER TABLE invoices ADD due date; INSERT INTO customers (email) VALUES ('a');");
        Files.writeString(Path.of("R__views.sql"), "CREATE OR REPLACE VIEW owed AS SELECT sum(total) FROM invoices;");
        Flyway flyway = Flyway.configure().dataSource(System.getenv("JDBC_URL"), null, null)
            .schemas("billing", "public").locations("filesystem:.").cleanDisabled(false).load();
        System.out.println(flyway.migrate().migrationsExecuted + " then " + flyway.migrate().migrationsExecuted);
        flyway.validate();
        for (var migration : flyway.info().all()) System.out.println(migration.getScript() + " " + migration.getState());
        flyway.clean();
        System.out.println(flyway.migrate().migrationsExecuted);
    }
}
