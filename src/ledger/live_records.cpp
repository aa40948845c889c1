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

bool is_a_name(const std::string& key) {
  return key.starts_with(keys::maps) || key.starts_with(keys::region_sets);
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

// For a record that cannot be read. Empty if there is none.
std::string_view command_that_removes(const std::string& key) {
  if (key.starts_with(keys::maps)) return "maps delete";
  if (key.starts_with(keys::region_sets)) return "regions delete";
  for (const std::string& prefix : {keys::pending, keys::tokens, keys::uploads, keys::trash}) {
    if (key.starts_with(prefix)) return "trash purge";
  }
  return "";
}

template <class Record>
bool decode_into(Stored<Record>& target, const Entry& entry, LiveRecords& live) {
  auto decoded = decode_record<Record>(entry);
  if (decoded && !belongs_under(entry.key, decoded->record)) {
    decoded = fail(Problem::damaged, "The ledger's key {} holds another's record.", entry.key);
  }
  if (!decoded) {
    Error error = decoded.error();
    if (const std::string_view command = command_that_removes(entry.key); !command.empty()) {
      error.message += fmt::format(" Or an admin can give it up with `patchcensus {} {}`.", command,
                                   entry.key.substr(entry.key.rfind('/') + 1));
    }
    live.undecodable[entry.key] = {std::move(error), entry.revision};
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

Result<> check_reads_back(const Put& put) {
  LiveRecords trial;
  trial.put({put.key, put.value});
  if (trial.undecodable.empty()) return {};
  return fail(
      Problem::failed,
      "The record {} would not read back, so it was not written; please report this as a bug.",
      put.key);
}

Result<> LiveRecords::check_readable(const std::string& key) const {
  const auto* damage = find_in(undecodable, key);
  if (damage == nullptr) return {};
  return fail(Error{Problem::conflict, damage->record.message});
}

std::shared_ptr<const LiveRecords> LiveRecords::names() const {
  if (!copy_of_names) {
    copy_of_names = std::make_shared<const LiveRecords>(LiveRecords{.maps = maps,
                                                                    .region_sets = region_sets,
                                                                    .generation = generation,
                                                                    .undecodable = undecodable});
  }
  return copy_of_names;
}

void LiveRecords::put(const Entry& entry) {
  if (is_a_name(entry.key)) copy_of_names.reset();
  undecodable.erase(entry.key);
  if (entry.key == keys::clock) decode_into(clock, entry, *this);
  if (entry.key == keys::purges) {
    // It only spares users a wait. If it is damaged, the next purge replaces it.
    purges = decode_record<PurgesRecord>(entry).value_or(Stored<PurgesRecord>{{}, entry.revision});
  }
  if (entry.key == keys::marked) {
    marked = decode_record<MarkedRecord>(entry).value_or(Stored<MarkedRecord>{{}, entry.revision});
  }
  with_table_of(*this, entry.key, [&](auto& table, const std::string& name) {
    if (!decode_into(table[name], entry, *this)) table.erase(name);
  });
}

void LiveRecords::erase(const std::string& key) {
  if (is_a_name(key)) copy_of_names.reset();
  undecodable.erase(key);
  if (key == keys::clock) clock = {};
  if (key == keys::purges) purges = {};
  if (key == keys::marked) marked = {};
  with_table_of(*this, key, [](auto& table, const std::string& name) { table.erase(name); });
}

}  // namespace patchcensus
