import java.nio.file.*;
import liquibase.Scope;
import liquibase.command.CommandScope;
import liquibase.resource.DirectoryResourceAccessor;

/** Liquibase updates, writes a change log from what it finds, and rolls back. */
public class WithLiquibase {
    static CommandScope command(String name, String changeLog) throws Exception {
        return new CommandScope(name).addArgumentValue("url", System.getenv("JDBC_URL")).addArgumentValue("changelogFile", changeLog);
    }

    public static void main(String[] arguments) throws Exception {
        Files.writeString(Path.of("changes.yaml"), """
            databaseChangeLog:
            - changeSet: {id: 1, author: a, changes: [
                {createTable: {tableName: customers, remarks: Who pays, columns: [
                  {column: {name: id, type: bigint, autoIncrement: true, constraints: {primaryKey: true}}},
                  {column: {name: email, type: varchar(100), constraints: {nullable: false, unique: true}}}]}},
                {createTable: {tableName: invoices, columns: [
                  {column: {name: customer, type: bigint, constraints: {foreignKeyName: payer, references: customers(id)}}},
                  {column: {name: total, type: "decimal(12, 2)", defaultValueNumeric: 0}}]}},
                {createIndex: {tableName: invoices, indexName: by_total, columns: [{column: {name: total, descending: true}}]}},
                {createSequence: {sequenceName: numbers, startValue: 1000}},
                {createView: {viewName: owed, selectQuery: SELECT sum(total) FROM invoices}}]}
            """);
        var out = System.out;
        System.setOut(System.err);
        Scope.child(Scope.Attr.resourceAccessor, new DirectoryResourceAccessor(Path.of(".")), () -> {
            command("update", "changes.yaml").execute();
            command("update", "changes.yaml").execute();
            command("generateChangelog", "found.postgresql.sql").execute();
            command("rollbackCount", "changes.yaml").addArgumentValue("count", 1).execute();
        });
        Files.lines(Path.of("found.postgresql.sql")).filter(line -> !line.startsWith("-- changeset")).sorted().forEach(out::println);
    }
}
