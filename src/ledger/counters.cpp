#include "ledger/counters.h"

#include <algorithm>
#include <set>

#include "base/text.h"
#include "ledger/bolt_file.h"
#include "ledger/etcd_messages.h"
#include "ledger/etcd_record.h"
#include "ledger/protobuf.h"
#include "store/files.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using namespace etcd_record;

constexpr FormatTag counters_tag = "PCctr001";
constexpr std::string_view miscounted = "miscounted/";
constexpr int keys_per_page = 10'000;
constexpr auto timeout = 5s;

struct Counted {
  uint64_t key_checksum = 0;
  uint64_t revision = 0;
  uint64_t created = 0;
  uint64_t puts = 0;

  [[nodiscard]] Counters::value_type checksums() const {
    return {checksum(fmt::format("{} {}", key_checksum, revision)),
            checksum(fmt::format("{} {} {} {}", key_checksum, revision, created, puts))};
  }

  // A key may have been removed and made again in between.
  [[nodiscard]] bool follows(const Counted& earlier) const {
    return puts == 1 || (created == earlier.created && puts == earlier.puts + 1);
  }
};

Result<Counters> load_counters(const std::filesystem::path& file) {
  TRY_ASSIGN(const std::string sealed, read_file(file));
  TRY_ASSIGN(const std::string_view body, unseal(counters_tag, sealed));
  Counters counters;
  for (Reader reader(body); reader.ok() && !reader.at_end();) {
    const auto record = reader.fixed<uint64_t>();
    counters[record] = reader.fixed<uint64_t>();
  }
  return counters;
}

}  // namespace

Result<Counters> read_counters(const EtcdGateway& member) {
  Counters counters;
  for (std::string last;;) {
    const Json range = {{"key", to_base64(last + '\0')},
                        {"range_end", to_base64(std::string(1, '\0'))},
                        {"limit", keys_per_page},
                        {"keys_only", true},
                        {"serializable", true}};
    TRY_ASSIGN(const Json page, member.call("kv/range", range, timeout));
    for (const Json& entry : part_at(page, "kvs")) {
      last = bytes_at(entry, "key");
      const Counted record{checksum(last), number_at(entry, "mod_revision"),
                           number_at(entry, "create_revision"), number_at(entry, "version")};
      if (record.puts > 1) counters.insert(record.checksums());
    }
    if (part_at(page, "more") != true) return counters;
    if (last < bytes_at(range, "key")) return fail(Problem::damaged, "A key is out of order.");
  }
}

Result<> save_counters(const std::filesystem::path& file, const Counters& counters) {
  Writer body;
  for (const auto& [record, whole] : counters) {
    body.fixed(record);
    body.fixed(whole);
  }
  return write_file(file, seal(counters_tag, body.take()));
}

Result<> enter_changed_counters(const std::filesystem::path& file,
                                const std::vector<EtcdGateway>& members) {
  TRY_ASSIGN(const Counters remembered, load_counters(file));
  std::map<uint64_t, std::set<uint64_t>> forms;
  for (const EtcdGateway& member : members) {
    for (const auto& [record, whole] : read_counters(member).value_or(Counters()))
      forms[record].insert(whole);
  }
  for (const auto& [record, whole] : remembered) {
    if (forms[record].erase(whole) == 0) continue;
    for (const uint64_t wrong : forms[record]) {
      const std::string key = fmt::format("{}{}", miscounted, wrong);
      const Transaction entering{.conditions = {{key, absent}}, .puts = {{key, ""}}};
      TRY(members.front().call("kv/txn", request_for(entering), timeout));
    }
  }
  return {};
}

Result<bool> has_wrong_counters(const std::filesystem::path& database) {
  std::map<uint64_t, Counted> latest;  // By key.
  std::set<uint64_t> present;
  bool is_wrong = false;
  TRY(read_bolt_file(database, [&](auto bucket, auto /*position*/, auto value) -> Result<> {
    if (bucket != "key") return {};
    const Protobuf fields = parse_protobuf(value);
    const std::string_view key = fields.bytes[key_field];
    const Counted record{checksum(key), fields.numbers[revision_field],
                         fields.numbers[created_field], fields.numbers[puts_field]};
    const auto earlier = latest.extract(record.key_checksum);
    if (record.puts == 0) return {};  // A removal.
    latest[record.key_checksum] = record;
    if (record.puts > 1) present.insert(record.checksums().second);
    is_wrong |= earlier && !record.follows(earlier.mapped());
    is_wrong |= key.starts_with(miscounted) &&
                present.contains(parse_number<uint64_t>(key.substr(miscounted.size())).value_or(0));
    return {};
  }));
  return is_wrong;
}

}  // namespace patchcensus
