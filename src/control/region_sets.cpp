#include "control/region_sets.h"

#include "base/bytes.h"
#include "control/freed_names.h"
#include "control/garbage/tombstones.h"
#include "control/garbage/trash.h"
#include "control/maps.h"
#include "control/store_layout.h"
#include "control/whole.h"
#include "ledger/keys.h"
#include "regions/geojson.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag geojson_tag = "PCgeo001";
constexpr size_t max_region_sets = 10'000;
constexpr size_t max_region_sets_per_user = 2'500;
constexpr uint64_t max_bytes_per_user = uint64_t{1} << 30;
constexpr uint64_t max_paged_bytes_per_user = uint64_t{32} << 30;  // Besides.

Result<> check_owner(const Caller& caller, const RegionSetRecord& set) {
  if (caller.may_act_for(set.owner)) return {};
  return fail(Problem::denied, "The regions {} belong to {}; ask them or an admin to change them.",
              set.name, set.owner);
}

Result<> check_quota(const LiveRecords& live, const RegionSetRecord& set) {
  size_t own = 0;
  uint64_t bytes = set.size_bytes;
  for (const auto& [name, other] : live.region_sets) {
    if (other.record.owner != set.owner || name == set.name) continue;
    ++own;
    if (other.record.is_paged == set.is_paged) bytes += other.record.size_bytes;
  }
  if (own >= max_region_sets_per_user) {
    return fail(Problem::conflict,
                "You have {} sets of regions, the most for one user; delete some.", own);
  }
  const uint64_t most_bytes = set.is_paged ? max_paged_bytes_per_user : max_bytes_per_user;
  if (bytes <= most_bytes) return {};
  return fail(Problem::conflict, "Your sets of regions would take more than {} MiB; delete some.",
              most_bytes >> 20);
}

Result<> check_room(const LiveRecords& live, const Caller& caller, const std::string& name,
                    bool overwrite) {
  const auto* old = find_in(live.region_sets, name);
  if (old && overwrite && may_see(caller, old->record)) return check_owner(caller, old->record);
  if (old) {
    return fail(Problem::conflict,
                "There are regions named {} already; choose another name, or overwrite them.",
                name);
  }
  if (live.region_sets.size() < max_region_sets) return {};
  return fail(Problem::conflict, "There are {} sets of regions; delete some.", max_region_sets);
}

std::string request_to_put(const RegionSetRecord& set) {
  return fmt::format("put regions {} {}{}", set.name, set.checksum,
                     set.is_private ? " private" : "");
}

Result<std::string> read_head(Store& store, const RegionSetRecord& set) {
  const auto decode = [&](std::string_view bytes) -> Result<std::string> {
    TRY_ASSIGN(const std::string_view body, unseal(geojson_tag, bytes));
    if (checksum(body) == set.checksum) return std::string(body);
    return fail(Problem::damaged, "holds other regions");
  };
  return read_promised(store, geojson_key(set.upload_id),
                       fmt::format("upload the regions {} again", set.name), decode);
}

Result<> write_pages_beside(Store& store, const std::string& upload_id, std::string_view text) {
  const JsonView geojson = JsonView::of_checked_object(text);
  const auto layer = regions_from_geojson(geojson, default_region_field, Features::polygons,
                                          Nameless::refused, Flawed::kept);
  if (!layer || layer->regions.size() <= most_regions_without_pages || !layer->warnings.empty())
    return {};
  TRY_ASSIGN(const PagedSet pages, write_pages(store, upload_folder(upload_id), *layer,
                                               default_region_field, Features::polygons));
  return store.put(key_of_directory_beside(upload_id), encode(pages));
}

Result<> write_head(Store& store, const std::string& upload_id, std::string_view head) {
  return store.put(geojson_key(upload_id), seal(geojson_tag, head));
}

}  // namespace

Result<> check_room_for_region_set(const LiveRecords& live, const Caller& caller,
                                   const RegionSetRecord& set, bool overwrite) {
  TRY(live.check_readable(keys::region_sets + set.name));
  TRY(check_room(live, caller, set.name, overwrite));
  return check_quota(live, set);
}

Result<> write_region_set(Store& store, const std::string& upload_id, std::string_view geojson) {
  TRY(write_pages_beside(store, upload_id, geojson));
  return write_head(store, upload_id, geojson);
}

std::string key_of_directory_beside(const std::string& upload_id) {
  return upload_folder(upload_id) + "pages.directory";
}

Result<PagedSet> read_directory_beside_geojson(Store& store, const RegionSetRecord& set) {
  TRY_ASSIGN(PagedSet pages,
             store.get(key_of_directory_beside(set.upload_id)).and_then(decode_paged_set));
  pages.folder = upload_folder(set.upload_id);
  return pages;
}

Result<uint64_t> write_directory(Store& store, const std::string& upload_id,
                                 std::string_view directory) {
  TRY_ASSIGN(PagedSet set, decode_paged_set(directory));
  set.folder = upload_folder(upload_id);
  TRY(check_pages_are_present(store, set));
  TRY(write_head(store, upload_id, directory));
  return stored_bytes_in(store, set.folder);
}

Result<PagedSet> read_directory(Store& store, const RegionSetRecord& set) {
  TRY_ASSIGN(PagedSet pages, read_head(store, set).and_then(decode_paged_set));
  pages.folder = upload_folder(set.upload_id);
  return pages;
}

Result<std::optional<PagedSet>> read_directory_if_paged(Store& store, const RegionSetRecord& set) {
  TRY_ASSIGN(const std::string head, read_head(store, set));
  auto pages = decode_paged_set(head);
  if (!pages && set.is_paged) return fail(pages.error());
  if (!pages) return std::nullopt;
  pages->folder = upload_folder(set.upload_id);
  return std::move(*pages);
}

Result<RegionLayer> read_all_pages(Store& store, const RegionSetRecord& set,
                                   const Reserve& reserve) {
  constexpr uint64_t most_bytes = 160 << 20;
  if (set.size_bytes > most_bytes || set.features > max_regions) {
    return fail(Problem::bad_input,
                "The set {} is too large to be read whole; pick from it with --region, or count it "
                "with --keep-region-table.",
                set.name);
  }
  TRY(reserve(memory_per_geojson_byte * set.size_bytes));
  TRY_ASSIGN(const PagedSet pages, read_directory(store, set));
  return read_pages(store, pages, pages.pages);
}

Result<std::string> read_region_set(Store& store, const RegionSetRecord& set,
                                    const Reserve& reserve) {
  if (!set.is_paged) {
    TRY(reserve(2 * set.size_bytes));  // For the object, and the text that is copied out of it.
    TRY_ASSIGN(std::string head, read_head(store, set));
    if (!decode_paged_set(head)) return head;  // If 0.3.0 rewrote its record, `is_paged` is lost.
  }
  TRY_ASSIGN(const RegionLayer layer, read_all_pages(store, set, reserve));
  TRY_ASSIGN(const PagedSet pages, read_directory(store, set));
  return to_geojson(layer, pages.field);
}

// The same polygons need no `overwrite`, so a client without an idempotency key may retry too.
void enter_region_set(Context& context, const NameChange& change, const RegionSetRecord& set,
                      bool overwrite, const Reply<Revision>& reply) {
  const std::string key = keys::region_sets + set.name;
  const auto plan = [=, &context](const std::optional<Entry>& freed) -> Result<Transaction> {
    const auto* old = find_in(context.live().region_sets, set.name);
    const Revision revision = old ? old->revision : absent;
    const bool is_same =
        old && old->record.checksum == set.checksum && old->record.owner == set.owner;
    TRY(check_room_for_region_set(context.live(), change.caller, set, overwrite || is_same));
    TRY(check_revision(set.name, shown_revision(old), change.if_revision));
    TRY(check_free_since(set.name, freed, change.free_since));
    TRY(check_room_in_trash(context, set.owner));
    TRY_ASSIGN(const auto upload, find_upload(context.live(), change.caller, set.upload_id));
    Transaction entering = removal_of(keys::uploads + set.upload_id, upload.revision);
    entering.conditions.push_back({key, revision});
    RegionSetRecord entered = set;
    if (old && old->record.is_private) {
      entered.is_private = true;
      entered.owner = old->record.owner;
    }
    entered.generation = context.live().generation;
    entering.puts.push_back({key, encode_record(entered)});
    if (old) entering.puts.push_back(tombstone_of(context, old->record));
    return entering;
  };
  commit_name_change(context, change, request_to_put(set), keys::freed + key, plan, reply);
}

void refuse_region_set(Context& context, const NameChange& change, const RegionSetRecord& set,
                       const Error& refusal, const Reply<Revision>& reply) {
  if (change.idempotency_key.empty()) return reply(fail(refusal));
  const auto plan = [refusal]() -> Result<Transaction> { return fail(refusal); };
  commit_name_change(context, change, request_to_put(set), plan, reply);
}

void delete_region_set(Context& context, const NameChange& change, const std::string& name,
                       const Reply<Revision>& reply) {
  const auto plan = [&context, change, name]() -> Result<Transaction> {
    if (auto removal = removal_of_unreadable(context.live(), change, keys::region_sets + name))
      return *removal;
    TRY_ASSIGN(const auto set, Visible(context.live(), change.caller).region_set(name));
    TRY(check_owner(change.caller, set.record));
    TRY(check_revision(name, shown_revision(&set), change.if_revision));
    Transaction deleting = removal_of(keys::region_sets + name, set.revision);
    deleting.puts.push_back(tombstone_of(context, set.record));
    return deleting;
  };
  commit_delete(context, change, "delete regions " + name, keys::region_sets + name, plan, reply);
}

}  // namespace patchcensus
