#include "control/check/needs.h"

#include "analyses/regions/region_attachments.h"
#include "census/region_rows.h"
#include "control/admission/long_requests.h"
#include "control/garbage/hold.h"
#include "control/garbage/kept_folders.h"
#include "control/garbage/removal_notes.h"
#include "control/garbage/tombstones.h"
#include "control/region_sets.h"
#include "control/result_file.h"
#include "control/store_layout.h"
#include "control/whole.h"
#include "ledger/keys.h"
#include "ledger/live_records.h"
#include "packed/overview.h"
#include "packed/pack.h"
#include "packed/shrink.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

using Needs = std::vector<Need>;
using For = std::shared_ptr<const Purpose>;

constexpr uint32_t jobs_per_page = 512;

For purpose(std::string name, std::string folder, std::string result_key = "") {
  return std::make_shared<const Purpose>(
      Purpose{std::move(name), std::move(folder), std::move(result_key)});
}

// An object that names no others. `read` is given the store, and returns any Result.
Need leaf(const For& purpose, std::string key, auto read) {
  return {purpose, std::move(key), [read](Store& store) -> Result<Needs> {
            TRY(read(store));
            return {};
          }};
}

// `decode` is as for read_promised.
Need decoded(const For& purpose, const std::string& key, auto decode) {
  return leaf(purpose, key,
              [=](Store& store) { return read_promised(store, key, import_again, decode); });
}

// For an object whose absence is no loss.
Need if_present(Need need) {
  need.verify = [key = need.key, verify = need.verify](Store& store) -> Result<Needs> {
    auto named = verify(store);
    if (named) return named;
    const auto first_byte = store.get_prefix(key, 1);
    return !first_byte && first_byte.error().problem == Problem::not_found ? Needs() : named;
  };
  return need;
}

// For what was on its way out at a backup, and may have been collected before the restore.
Need unless_collected(Need need) {
  need.verify = [key = need.key, verify = need.verify](Store& store) -> Result<Needs> {
    auto named = verify(store);
    if (named || missing_object_of(named.error()).empty()) return named;
    TRY_ASSIGN(const bool is_collected,
               is_noted_as_removed(store, key.substr(0, key.rfind('/') + 1)));
    return is_collected ? Needs() : verify(store);  // A check names the key of the last read.
  };
  return need;
}

Need pack(const For& map, const Manifest& manifest, size_t index) {
  const PackEntry& entry = manifest.packs[index];
  return decoded(map, map->folder + pack_name(index, entry.checksum),
                 [entry, rect = manifest.grid().rect_of(index)](std::string_view bytes) {
                   if (bytes.size() != entry.size_bytes)
                     return Result<>(fail(Problem::damaged, "has the wrong length"));
                   Pack whole;
                   whole.bytes = bytes;
                   return whole.open(rect, entry);
                 });
}

Need view(const For& map, const Manifest& manifest, size_t index) {
  const PackEntry& entry = manifest.packs[index];
  return decoded(map, map->folder + view_name(index, entry),
                 [entry, rect = shrunk(manifest.grid().rect_of(index), view_level)](
                     std::string_view bytes) { return decode_view(bytes, rect, entry); });
}

// Only some stores and releases have them, and a query can do without.
Result<Needs> tables(Store& store, const For& map, const Manifest& manifest) {
  Needs needs;
  if (std::ranges::none_of(manifest.packs, gets_a_table)) return needs;
  TRY_ASSIGN(const auto listed, store.list(map->folder));
  for (size_t index = 0; index < manifest.packs.size(); ++index) {
    const PackEntry& entry = manifest.packs[index];
    const std::string key = map->folder + pack_name(index, entry.checksum) + table_ending;
    if (find_promised(listed, key) == nullptr) continue;
    needs.push_back(if_present(
        decoded(map, key, [entry, rect = manifest.grid().rect_of(index)](std::string_view bytes) {
          return decode_table(bytes, rect, entry);
        })));
  }
  return needs;
}

Need map(const For& purpose) {
  const std::string key = purpose->folder + manifest_name;
  return {purpose, key, [=](Store& store) -> Result<Needs> {
            TRY_ASSIGN(Manifest manifest, read_promised(store, key, import_again, decode_manifest));
            TRY_ASSIGN(Needs needs, tables(store, purpose, manifest));
            for (size_t index = 0; index < manifest.packs.size(); ++index) {
              if (manifest.packs[index].uniform) continue;
              needs.push_back(pack(purpose, manifest, index));
              needs.push_back(view(purpose, manifest, index));
            }
            needs.push_back(decoded(purpose, purpose->folder + overview_name,
                                    [manifest = std::move(manifest)](std::string_view bytes) {
                                      return decode_overview(bytes, manifest);
                                    }));
            return needs;
          }};
}

Needs pages_of(const For& purpose, const PagedSet& set) {
  Needs needs;
  for (const SetPage& page : set.objects()) {
    needs.push_back(
        leaf(purpose, set.folder + page.name(),
             [page, folder = set.folder](Store& store) { return read_page(store, folder, page); }));
  }
  return needs;
}

// `read` is given the store, and returns a PagedSet.
Need directory(const For& purpose, std::string key, auto read) {
  return {purpose, std::move(key), [=](Store& store) -> Result<Needs> {
            TRY_ASSIGN(const PagedSet set, read(store));
            return pages_of(purpose, set);
          }};
}

Need region_set(const std::string& name, const RegionSetRecord& set) {
  const For of = purpose(name, upload_folder(set.upload_id));
  return {of, geojson_key(set.upload_id), [=](Store& store) -> Result<Needs> {
            TRY_ASSIGN(const auto pages, read_directory_if_paged(store, set));
            if (pages) return pages_of(of, *pages);
            if (set.features <= most_regions_without_pages) return {};
            return Needs{if_present(directory(
                of, key_of_directory_beside(set.upload_id),
                [set](Store& same) { return read_directory_beside_geojson(same, set); }))};
          }};
}

Need polygons(const For& purpose, const std::string& key) {
  return leaf(purpose, key, [key](Store& store) { return check_region_set(store, key); });
}

Needs parts_of(const For& purpose, ResultFile result) {
  Needs needs;
  for (EntryPart& part : result.entries.parts) {
    const std::string key = entry_part_key(purpose->folder, part.checksum);
    needs.push_back(leaf(purpose, key, [purpose, part = std::move(part)](Store& store) {
      return read_entry_part(store, purpose->folder, part);
    }));
  }
  for (StoredOutput& output : result.outputs) {
    for (const OutputPart& part : std::exchange(output.parts, {})) {
      needs.push_back(leaf(purpose, output.key_of(part),
                           [=](Store& store) { return output.read_part(store, part); }));
    }
  }
  return needs;
}

std::optional<Need> result(const JobRecord& job, uint64_t clock_ms) {
  if (job.state != JobState::done || (job.expired && job.due_clock_ms <= clock_ms))
    return std::nullopt;
  const For of = purpose(fmt::format("the result of the job {}", job.id),
                         result_folder(job.id, job.attempt), keys::ended + job.id);
  return Need{of, result_key(of->folder),
              [of, regions_key = job.regions_key,
               further = job.further_regions_keys](Store& store) -> Result<Needs> {
                TRY_ASSIGN(ResultFile head, read_result(store, of->folder));
                Needs needs = parts_of(of, std::move(head));
                if (!regions_key.empty())
                  needs.push_back(polygons(of, key_of_copy(regions_key, of->folder)));
                // Earlier releases gave no labels, and kept only those of the first grid.
                std::set<std::string> seen{regions_key};
                for (const auto& [map_name, key] : further) {
                  const Need copy = polygons(of, key_of_copy(key, of->folder));
                  if (seen.insert(key).second)
                    needs.push_back(has_label_of_grid(key) ? copy : if_present(copy));
                }
                return needs;
              }};
}

// A long request stays for as long as the tombstone of its upload says.
Result<> add_long_requests(KeyValue& ledger, const std::vector<JobRecord>& jobs, uint64_t clock_ms,
                           Needs& needs) {
  Transaction reading{.may_be_slow = true};
  for (const JobRecord& job : jobs)
    reading.reads.push_back({.key = key_of_requests_tombstone(job)});
  TRY_ASSIGN(const Answer answer, ledger.transact(reading));
  for (size_t i = 0; i < jobs.size(); ++i) {
    const JobRecord& job = jobs[i];
    if (answer.found[i].empty() || !is_upload_kept(answer.found[i].front(), clock_ms)) continue;
    const For of =
        purpose("the request of the job " + job.id, job.request_key, keys::ended + job.id);
    needs.push_back(unless_collected(
        leaf(of, job.request_key, [job](Store& store) { return read_long_request(store, job); })));
  }
  return {};
}

Result<Needs> needs_of_ended(KeyValue& ledger, const std::vector<Entry>& entries) {
  TRY_ASSIGN(const auto clock, read_clock(ledger));
  Needs needs;
  std::vector<JobRecord> with_long_requests;
  for (const Entry& entry : entries) {
    auto job = decode_record<JobRecord>(entry);
    if (!job) continue;
    if (const auto need = result(job->record, clock.record.clock_ms))
      needs.push_back(job->record.expired ? unless_collected(*need) : *need);
    if (!job->record.request_key.empty()) with_long_requests.push_back(std::move(job->record));
  }
  if (!with_long_requests.empty())
    TRY(add_long_requests(ledger, with_long_requests, clock.record.clock_ms, needs));
  return needs;
}

// They must be there if the ledger has read them before. Version 0.2.0 wrote only one.
Result<> add_lists_of_take_over(KeyValue& ledger, uint64_t clock_ms, Needs& needs) {
  TRY_ASSIGN(const Answer answer, ledger.transact({.reads = {{.key = keys::hold}}}));
  if (answer.generation == 0) return {};
  const std::vector<Entry>& found = answer.found.front();
  const auto hold = decode_record<HoldRecord>(found.empty() ? Entry{keys::hold} : found.front());
  const auto add = [&](const std::string& key, bool is_needed, auto read) {
    const Need list = leaf(purpose("the last take-over", key), key, [=](Store& store) {
      return get_promised(store, key, "restore it", 1).and_then([&](const auto&) {
        return read(store);
      });
    });
    needs.push_back(is_needed ? list : if_present(list));
  };
  add(kept_key, hold.has_value(), read_kept_folders);
  add(held_key, hold && clock_ms < hold->record.until_clock_ms, read_held);
  return {};
}

// A user may have sent too little. So only the bytes that the upload had as it closed tell whether
// it lacks anything. Of an import that version 0.2.0 accepted, we know only that it had some.
Result<Needs> files_of_upload(Store& store, const For& upload, const JobRecord& import) {
  TRY_ASSIGN(const uint64_t bytes, stored_bytes_in(store, upload->folder));
  if (bytes < import.stored_upload_bytes || (bytes == 0 && import.upload_bytes > 0))
    return fail(Problem::not_found, "The upload {} lacks some of its files.", upload->folder);
  TRY_ASSIGN(const auto listed, store.list(upload->folder));
  Needs needs;
  for (const ObjectInfo& object : listed) {
    if (!object.key.ends_with(".piece")) continue;
    needs.push_back(decoded(upload, object.key, [](std::string_view sealed) -> Result<> {
      if (is_intact(sealed)) return {};
      return fail(Problem::damaged, "does not match its checksum");
    }));
  }
  const std::string key = upload->folder + manifest_name;
  if (find_promised(listed, key) == nullptr) return needs;
  TRY_ASSIGN(const Manifest manifest, read_promised(store, key, import_again, decode_manifest));
  for (size_t index = 0; index < manifest.packs.size(); ++index) {
    Need cells = pack(upload, manifest, index);
    if (find_promised(listed, cells.key) != nullptr) needs.push_back(std::move(cells));
  }
  return needs;
}

void add_inputs(const JobRecord& job, Needs& needs) {
  const std::string name = fmt::format("the input of the job {}", job.id);
  for (const BoundMap& bound : job.maps) needs.push_back(map(purpose(name, bound.folder)));
  for (const BoundMap& bound : job.further_inputs)
    needs.push_back(map(purpose(name, bound.folder)));
  if (const std::string& key = job.regions_key; !key.empty()) {
    const auto read = [key](Store& store) { return fetch_directory(store, key); };
    needs.push_back(job.outputs.contains(region_table_output)
                        ? directory(purpose(name, key), key, read)
                        : polygons(purpose(name, key), key));
  }
  for (const auto& [map_name, key] : job.further_regions_keys)
    needs.push_back(polygons(purpose(name, key), key));
  if (!job.request_key.empty()) {
    needs.push_back(leaf(purpose(name, job.request_key), job.request_key,
                         [job](Store& store) { return read_long_request(store, job); }));
  }
  if (job.input_folder.empty()) return;
  const For upload = purpose(name, job.input_folder);
  needs.push_back({upload, job.input_folder,
                   [=](Store& store) { return files_of_upload(store, upload, job); }});
}

}  // namespace

Need need_of(const TrashRecord& item) {
  const std::string name =
      fmt::format("the {} {} in the trash", item.is_map() ? "map" : "regions", item.name());
  return item.is_map() ? map(purpose(name, item.folder)) : region_set(name, item.region_set);
}

Result<Needs> live_needs(KeyValue& ledger) {
  TRY_ASSIGN(const auto entries, ledger.list(keys::live));
  LiveRecords live;
  for (const Entry& entry : entries) live.put(entry);
  Needs needs;
  for (const auto& [name, each] : live.maps)
    needs.push_back(map(purpose("the map " + name, each.record.folder)));
  for (const auto& [name, each] : live.region_sets)
    needs.push_back(region_set("the regions " + name, each.record));
  for (const auto& [id, each] : live.trash) {
    if (each.record.due_clock_ms > live.clock.record.clock_ms)
      needs.push_back(need_of(each.record));
  }
  for (const auto& [id, each] : live.pending) {
    if (!each.record.cancelled && each.record.kind != JobKind::index)
      add_inputs(each.record, needs);
  }
  TRY(add_lists_of_take_over(ledger, live.clock.record.clock_ms, needs));
  Needs distinct;
  std::set<std::string> keys;
  for (Need& need : needs) {
    if (keys.insert(need.key).second) distinct.push_back(std::move(need));
  }
  return distinct;
}

Result<ResultNeeds> result_needs(KeyValue& ledger, const std::string& page) {
  const Read read{.key = keys::ended, .prefix = true, .after = page, .limit = jobs_per_page};
  TRY_ASSIGN(const Answer answer, ledger.transact({.reads = {read}, .may_be_slow = true}));
  const std::vector<Entry>& entries = answer.found.front();
  if (entries.empty()) return {};
  ResultNeeds found{.next_page = entries.size() < jobs_per_page ? "" : entries.back().key};
  TRY_ASSIGN(found.needs, needs_of_ended(ledger, entries));
  return found;
}

Result<std::set<std::string>> still_needed(KeyValue& ledger, const Needs& needs) {
  std::set<std::string> result_keys;
  for (const Need& need : needs) result_keys.insert(need.purpose->result_key);
  std::set<std::string> folders;
  if (result_keys.erase("") > 0) {
    TRY_ASSIGN(const Needs live, live_needs(ledger));
    for (const Need& need : live) folders.insert(need.purpose->folder);
  }
  while (!result_keys.empty()) {
    Transaction reading{.may_be_slow = true};
    while (!result_keys.empty() && reading.reads.size() < jobs_per_page)
      reading.reads.push_back({.key = result_keys.extract(result_keys.begin()).value()});
    TRY_ASSIGN(const Answer answer, ledger.transact(reading));
    std::vector<Entry> entries;
    for (const std::vector<Entry>& found : answer.found)
      std::ranges::copy(found, std::back_inserter(entries));
    TRY_ASSIGN(const Needs ended, needs_of_ended(ledger, entries));
    for (const Need& need : ended) folders.insert(need.purpose->folder);
  }
  return folders;
}

}  // namespace patchcensus
