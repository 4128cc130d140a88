# ActiveRecord migrates, dumps its schema, loads the dump, dumps the same again, and queries.
require "active_record"
require "fileutils"
require "stringio"

FileUtils.mkdir("migrate")
File.write("migrate/1_create_billing.rb", <<~RUBY)
  class CreateBilling < ActiveRecord::Migration[6.1]
    def change
      create_table :customers, comment: "Who pays" do |t|
        t.string :email, null: false, index: { unique: true }
        t.string :tags, array: true, default: []
        t.jsonb :details, default: {}
        t.timestamps
      end
      create_table :invoices, id: :uuid, default: -> { "gen_random_uuid()" } do |t|
        t.references :customer, null: false, foreign_key: { on_delete: :cascade }
        t.decimal :total, precision: 12, scale: 2, default: 0
        t.integer :lines, default: 1
        t.interval :terms
        t.date :due
        t.index [:due, :total], order: { due: :desc }, where: "total > 0"
        t.check_constraint "total >= 0", name: "positive"
      end
      create_table :drafts
    end
  end
RUBY
File.write("migrate/2_change_billing.rb", <<~RUBY)
  class ChangeBilling < ActiveRecord::Migration[6.1]
    def up
      change_column :invoices, :lines, :bigint
      rename_column :invoices, :due, :due_on
      add_column :invoices, :status, :string, limit: 10, default: "open", null: false, comment: "Or paid"
      add_index :customers, "lower(email)", name: "by_email"
      rename_table :drafts, :quotes
    end
  end
RUBY

ActiveRecord::Base.establish_connection(adapter: "postgresql", database: ENV["PGDATABASE"])
ActiveRecord::Migration.verbose = false
ActiveRecord::MigrationContext.new("migrate", ActiveRecord::SchemaMigration).migrate
dump = -> { ActiveRecord::SchemaDumper.dump(ActiveRecord::Base.connection, StringIO.new).string.gsub(/^.*extension.*\n+/, "") }
puts schema = dump.call
eval(schema)
raise "the schema changed on its way round" unless dump.call == schema

class Customer < ActiveRecord::Base
  has_many :invoices
end

class Invoice < ActiveRecord::Base
  belongs_to :customer
  attribute :terms, :interval
end

Customer.transaction do
  customer = Customer.create!(email: "a@example.com", tags: ["new"], details: { plan: "gold" })
  [19.99, 5].each { |total| customer.invoices.create!(total: total, due_on: "2027-01-31", terms: 1.month + 90.minutes) }
  customer.lock!.update!(tags: ["old"])
end
Customer.upsert_all([{ email: "a@example.com", created_at: Time.at(0), updated_at: Time.at(0) }], unique_by: :email)
p Customer.joins(:invoices).where("details ->> 'plan' = ?", "gold").group(:email).sum(:total)
p Invoice.includes(:customer).order(:total).map { |invoice| [invoice.total, invoice.terms, invoice.customer.tags] }
p ActiveRecord::Base.connection.reset_pk_sequence!("customers")
ActiveRecord::Base.connection.truncate_tables("invoices", "customers")
p Customer.count
