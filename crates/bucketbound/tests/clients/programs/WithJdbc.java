import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.UUID;

/** JDBC: declared types, BEGIN sent with the first statement, results that turn binary with use. */
public class WithJdbc {
    static final BigDecimal AMOUNT = new BigDecimal("19.99");
    static final OffsetDateTime PAID_AT = OffsetDateTime.parse("2027-01-31T23:59Z");

    static Connection connect() throws SQLException {
        var url = "jdbc:postgresql://" + System.getenv("PGHOST") + ":" + System.getenv("PGPORT") + "/postgres";
        return DriverManager.getConnection(url, "postgres", System.getenv("PGPASSWORD"));
    }

    static PreparedStatement prepare(Connection connection, String sql, Object... values) throws SQLException {
        var statement = connection.prepareStatement(sql);
        for (int i = 0; i < values.length; i++) statement.setObject(i + 1, values[i]);
        return statement;
    }

    /** Returns the attempt that paid, or 0 if the payment had been made before. */
    static int pay(Connection connection, Connection other, String key, long cents) throws SQLException {
        for (int attempt = 1; ; attempt++) {
            try {
                var balance = prepare(connection, "SELECT cents FROM payer.balances WHERE account = ?", 1).executeQuery();
                balance.next();
                prepare(connection, "INSERT INTO payer.payments VALUES (?, ?, ?, ?)", key, AMOUNT, PAID_AT, UUID.randomUUID()).execute();
                if (attempt == 1) prepare(other, "UPDATE payer.balances SET cents = cents + 1").execute();
                prepare(connection, "UPDATE payer.balances SET cents = ? WHERE account = 1", balance.getLong(1) - cents).execute();
                prepare(connection, "UPDATE payee.balances SET cents = cents + ? WHERE account = 1", cents).execute();
                connection.commit();
                return attempt;
            } catch (SQLException error) {
                connection.rollback();
                if (error.getSQLState().equals("23505")) return 0;
                if (!error.getSQLState().equals("40001") || attempt == 10) throw error;
            }
        }
    }

    public static void main(String[] arguments) throws SQLException {
        Connection connection = connect(), other = connect();
        assert connection.isValid(5);
        connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
        assert connection.getTransactionIsolation() == Connection.TRANSACTION_SERIALIZABLE;
        connection.setAutoCommit(false);
        assert pay(connection, other, "first", 1999) >= 2;
        assert pay(connection, other, "first", 1999) == 0;

        var find = prepare(other, "SELECT amount, at, key FROM payer.payments WHERE key = ?", "first");
        for (int use = 0; use < 8; use++) {
            var row = find.executeQuery();
            assert row.next() && row.getBigDecimal(1).equals(AMOUNT) && row.getObject(2, OffsetDateTime.class).isEqual(PAID_AT);
        }

        connection.setSchema("payee");
        prepare(connection, "CREATE TABLE notes (id serial PRIMARY KEY, note text)").execute();
        var insert = connection.prepareStatement("INSERT INTO notes (note) VALUES (?)", new String[] {"id"});
        for (int n = 0; n < 30; n++) {
            insert.setString(1, "note " + n);
            insert.addBatch();
        }
        assert insert.executeBatch().length == 30 && insert.getGeneratedKeys().next();
        connection.commit();
        var all = prepare(connection, "SELECT id FROM notes");
        all.setFetchSize(7);
        int count = 0;
        for (var rows = all.executeQuery(); rows.next(); ) count++;
        assert count == 30;
        connection.commit();
    }
}
