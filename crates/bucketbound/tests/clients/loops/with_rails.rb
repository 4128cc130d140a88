# Pays through the manual's loop for Rails. See ../loops.rs.
require "active_record"

ActiveRecord::Base.establish_connection(adapter: "postgresql", database: ENV["PGDATABASE"])
eval(ENV["LOOP"])
$stdout.sync = true

class Charge < ActiveRecord::Base
  self.table_name = "charge"
  after_commit { self.class.connection.execute(ENV["HOOK"]) }
  after_rollback { self.class.connection.execute(ENV["HOOK"]) unless invoice == "careless" }
end

STDIN.each_line do |line|
  invoice, has_key = line.split
  outcome = retrying(has_key && invoice) do
    cents = Charge.connection.select_value("SELECT cents FROM account")
    Charge.transaction(requires_new: true) { Charge.connection.update("UPDATE account SET cents = #{cents - 1}") }
    Charge.create!(invoice: invoice)
    (Charge.connection.execute(ENV["HOOK"]) rescue nil) if invoice == "careless"
    "paid"
  end
  puts outcome || "repeated"
rescue => error
  puts "failed #{sqlstate(error) || error.inspect}"
  ActiveRecord::Base.connection_pool.release_connection
end
