#include "ledger/live_records.h"

#include "ledger/keys.h"

namespace patchcensus {
namespace {

template <class Use>
void with_table_of(LiveRecords& live, const std::string& key, Use use) {
  const auto offer = [&](const std::string& prefix, auto& table) {
    if (key.starts_with(prefix)) use(table, key.substr(prefix.size()));
  };
  offer(keys::pending, live.pending);
  offer(keys::maps, live.maps);
  offer(keys::region_sets, live.region_sets);
  offer(keys::tokens, live.tokens);
  offer(keys::uploads, live.uploads);
  offer(keys::trash, live.trash);
  offer(keys::heartbeats, live.heartbeats);
}

// A record's checksum does not cover its key, so those that know their own name are held to it.
template <class Record>
bool belongs_under(const std::string& key, const Record& record) {
  if constexpr (std::is_same_v<Record, JobRecord>) return key == keys::pending + record.id;
  if constexpr (std::is_same_v<Record, MapRecord>) return key == keys::maps + record.name;
  if constexpr (std::is_same_v<Record, RegionSetRecord>)
    return key == keys::region_sets + record.name;
  return true;
}

template <class Record>
bool decode_into(Stored<Record>& target, const Entry& entry, LiveRecords& live) {
  auto decoded = decode_record<Record>(entry);
  if (decoded && !belongs_under(entry.key, decoded->record)) {
    decoded = fail(Problem::damaged, "The ledger's key {} holds another's record.", entry.key);
  }
  if (!decoded) {
    live.undecodable[entry.key] = decoded.error();
    return false;
  }
  // A node's own write knows only its own revision.
  if (decoded->created == absent) {
    decoded->created = target.created == absent ? entry.revision : target.created;
  }
  target = std::move(*decoded);
  return true;
}

}  // namespace

void LiveRecords::put(const Entry& entry) {
  undecodable.erase(entry.key);
  if (entry.key == keys::clock) decode_into(clock, entry, *this);
  with_table_of(*this, entry.key, [&](auto& table, const std::string& name) {
    if (!decode_into(table[name], entry, *this)) table.erase(name);
  });
}

void LiveRecords::erase(const std::string& key) {
  undecodable.erase(key);
  if (key == keys::clock) clock = {};
  with_table_of(*this, key, [](auto& table, const std::string& name) { table.erase(name); });
}

}  // namespace patchcensus
