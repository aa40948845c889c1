// The ledger's "live/" records, decoded. A Mirror keeps them current.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "ledger/records.h"

namespace patchcensus {

// By the part of the key that follows its prefix.
template <class Record>
using Table = std::map<std::string, Stored<Record>>;

struct LiveRecords {
  Table<JobRecord> pending;
  Table<MapRecord> maps;
  Table<RegionSetRecord> region_sets;
  Table<TokenRecord> tokens;
  Table<UploadRecord> uploads;
  Table<TrashRecord> trash;
  Table<HeartbeatRecord> heartbeats;
  Stored<ClockRecord> clock;
  Stored<PurgesRecord> purges;
  Stored<MarkedRecord> marked;
  uint64_t generation = 0;  // Of the ledger that they were read from.

  // The tables lack these, so while there are any, absence from a table proves nothing.
  std::map<std::string, Stored<Error>> undecodable;

  // Problem::conflict if the key is among those, and so neither free nor fit to be changed.
  [[nodiscard]] Result<> check_readable(const std::string& key) const;

  // Only the maps and the sets of regions, for other threads. It is copied anew after they change.
  [[nodiscard]] std::shared_ptr<const LiveRecords> names() const;
  mutable std::shared_ptr<const LiveRecords> copy_of_names;

  void put(const Entry& entry);
  void erase(const std::string& key);
};

// Fails if the put would leave a live record that cannot be decoded.
[[nodiscard]] Result<> check_reads_back(const Put& put);

// Null if there is none.
template <class Record>
[[nodiscard]] const Stored<Record>* find_in(const Table<Record>& table, const std::string& name) {
  const auto found = table.find(name);
  return found == table.end() ? nullptr : &found->second;
}

}  // namespace patchcensus
