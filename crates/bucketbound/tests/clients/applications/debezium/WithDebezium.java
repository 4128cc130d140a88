// Debezium's embedded engine copies a table, follows it, stops, and goes on from its offsets. Then it copies a busy one in chunks.
import com.fasterxml.jackson.databind.ObjectMapper;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.sql.DriverManager;
import java.util.HashSet;
import java.util.Properties;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

public class WithDebezium {
    static final ObjectMapper json = new ObjectMapper();
    static final LinkedBlockingQueue<String> events = new LinkedBlockingQueue<>();

    public static void main(String[] arguments) throws Exception {
        run("CREATE TYPE status AS ENUM ('open', 'paid');"
            + "CREATE TABLE invoices (id bigint PRIMARY KEY, total numeric(12, 2), due timestamptz, status status, tags text[]);"
            + "INSERT INTO invoices VALUES (1, 19.99, '2027-01-31 12:00+00', 'open', '{a,b}'), (2, 5, NULL, NULL, NULL)");
        try (var engine = start(new Properties())) {
            print(2);
            run("UPDATE invoices SET status = 'paid' WHERE id = 1; DELETE FROM invoices WHERE id = 2");
            run("INSERT INTO invoices (id) VALUES (3)");
            print(3);
        }
        run("ALTER TABLE invoices ADD COLUMN note text; INSERT INTO invoices (id, note) VALUES (4, 'while it was away')");
        try (var engine = start(new Properties())) {
            print(1);
        }
        run("CREATE TABLE signals (id varchar(42) PRIMARY KEY, type varchar(32), data varchar(2048))");
        copyWhileItIsWritten("insert_insert");
        copyWhileItIsWritten("insert_delete");
        System.exit(0);
    }

    static void copyWhileItIsWritten(String watermarks) throws Exception {
        var table = "busy_" + watermarks;
        run("CREATE TABLE %s (id int PRIMARY KEY, n int); INSERT INTO %<s SELECT generate_series(1, 100), 0".formatted(table));
        var settings = new Properties();
        settings.put("signal.data.collection", "public.signals");
        settings.put("incremental.snapshot.chunk.size", "10");
        settings.put("incremental.snapshot.watermarking.strategy", watermarks);
        var copied = new HashSet<Integer>();
        try (var engine = start(settings); var writer = DriverManager.getConnection(System.getenv("JDBC_URL"))) {
            run("INSERT INTO signals VALUES ('%s', 'execute-snapshot', '{\"data-collections\": [\"public.%<s\"]}')".formatted(table));
            for (long end = System.currentTimeMillis() + 90_000; copied.size() < 90 && System.currentTimeMillis() < end; ) {
                writer.createStatement().execute("UPDATE " + table + " SET n = n + 1 WHERE id % 10 = 0");
                Thread.sleep(2);
                for (String text; (text = events.poll()) != null; ) {
                    var event = json.readTree(text).get("payload");
                    int id = event.at("/after/id").asInt();
                    if (event.at("/source/table").asText().equals(table) && event.get("op").asText().equals("r") && id % 10 != 0) {
                        copied.add(id);
                    }
                }
            }
        }
        System.out.println(watermarks + " " + copied.size());
    }

    static void run(String sql) throws Exception {
        try (var connection = DriverManager.getConnection(System.getenv("JDBC_URL"))) {
            connection.createStatement().execute(sql);
        }
    }

    static void print(int count) throws Exception {
        for (int printed = 0; printed < count; printed++) {
            var event = json.readTree(events.poll(120, TimeUnit.SECONDS)).get("payload");
            System.out.println(event.get("op") + " " + event.get("before") + " " + event.get("after"));
        }
    }

    static AutoCloseable start(Properties settings) {
        settings.put("name", "warehouse");
        settings.put("topic.prefix", "shop");
        settings.put("connector.class", "io.debezium.connector.postgresql.PostgresConnector");
        settings.put("plugin.name", "pgoutput");
        settings.put("tombstones.on.delete", "false");
        settings.put("offset.storage.file.filename", "offsets");
        settings.put("offset.flush.interval.ms", "0");
        settings.put("database.hostname", System.getenv("PGHOST"));
        settings.put("database.port", System.getenv("PGPORT"));
        settings.put("database.user", System.getenv("PGUSER"));
        settings.put("database.dbname", System.getenv("PGDATABASE"));
        var engine = DebeziumEngine.create(Json.class).using(settings).notifying((batch, committer) -> {
            for (var event : batch) {
                committer.markProcessed(event);
            }
            committer.markBatchFinished();
            batch.forEach(event -> events.add(event.value()));
        }).using((succeeded, message, error) -> {
            if (!succeeded) {
                System.err.println(message);
                Runtime.getRuntime().halt(1);
            }
        }).build();
        var thread = new Thread(engine);
        thread.start();
        return () -> {
            engine.close();
            thread.join();
        };
    }
}
