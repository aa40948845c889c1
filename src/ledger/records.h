// What the ledger holds. keys.h says where.
//
// Two kinds of time appear. Milliseconds since 1970 come from some node's wall clock and are only
// shown to people, apart from a token's date. Whatever decides that data may go uses the ledger's
// own clock (ClockRecord).
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "grid/map_info.h"
#include "ledger/key_value.h"

namespace patchcensus {

// Each kind has its own slots on a control node, so none waits behind another.
// Every analysis counts as a census here.
enum class JobKind { census, small_census, import, index };

enum class JobState { pending, done, failed };

// What an import may do if its name is in use.
enum class Replaces { nothing, own_map, any_map };

// Stands for the revision of a name that is to be changed whatever it means.
inline constexpr Revision any_revision = -1;

// Releases up to 0.4.0 gave this ending to some attempts, and to the folders of their jobs.
inline const std::string apart_ending = "_apart";

// The user of what the cluster does by itself. No token can have this name, so that work is in
// nobody's lists, quotas or usage.
inline constexpr const char* cluster_user = "(cluster)";

// The version that had this name when a job was submitted. It is kept while the job is pending.
struct BoundMap {
  std::string name;
  std::string version;
  std::string folder;
};

struct JobRecord {
  std::string id;
  std::string user;
  JobKind kind = JobKind::census;
  std::string analysis;        // Its name. Empty for an import.
  std::vector<BoundMap> maps;  // Those that an analysis reads.
  std::string map_name;        // The first of those, or the one that an import makes.
  std::string request;         // JSON: an analysis's options, or an import's source.
  std::string request_key;     // If that is long: where all of it is. See long_requests.h.
  std::vector<std::string> request_omits;      // The members that are only there.
  std::map<std::string, std::string> outputs;  // By name: "table" or "raster".
  int64_t submitted_ms = 0;
  std::string retry_key;    // Of its RetryRecord, if it has one.
  bool is_private = false;  // It has used a private set. See control/visible.h for these two.
  bool is_by_admin = false;

  std::string input_folder;  // An import's upload. It is kept while it is pending.
  uint64_t upload_bytes = 0;
  uint64_t stored_upload_bytes = 0;  // Of its objects, as it closed. Version 0.2.0 wrote none.
  uint64_t reserved_bytes = 0;       // Of its user's room for maps, while an import is pending.
  std::string regions_key;           // A census's polygons, in an upload that is kept likewise.
  bool has_layers = false;           // If so, it is done for each of its maps.
  // By the name of each map on another grid than the first: the polygons as they lie there.
  std::map<std::string, std::string> further_regions_keys;
  std::vector<BoundMap> further_inputs;       // Its mask, or the map that an import corrects.
  std::string paged_set;                      // The upload of the named set whose pages it reads.
  std::map<std::string, std::string> inputs;  // See Placing::inputs. Earlier releases wrote none.
  Replaces replaces = Replaces::nothing;
  Revision if_revision = any_revision;  // The one that an import's name must still have at its end.
  Revision free_since = any_revision;   // If that is `absent`. See control/freed_names.h.

  std::string driver;        // The control node that is to run it.
  uint32_t admitted_by = 0;  // The format_version of that node. See admission/earlier_jobs.h.
  uint32_t takeovers = 0;
  uint32_t crashes = 0;                // Of control nodes, in this job's own work.
  std::vector<std::string> crash_ids;  // Of those, so that none is counted twice.

  JobState state = JobState::pending;
  int64_t ended_ms = 0;
  uint64_t ended_clock_ms = 0;

  // If done. What other attempts wrote is garbage.
  std::string attempt;
  bool expired = false;
  uint64_t due_clock_ms = 0;  // If expired: until then the result can be restored.

  // If failed. A job that is cancelled has these two while it is still pending, and runs no more.
  Error error;
  bool cancelled = false;
  bool passed_deadline = false;

  [[nodiscard]] bool is_automatic() const { return user == cluster_user; }

  // A purged result is due from the moment that its job ended.
  [[nodiscard]] bool is_purged() const { return expired && due_clock_ms <= ended_clock_ms; }
};

// See control/indexes/listing.h.
struct ListedIndex {
  std::string kind;
  std::string folder;
  uint64_t recipe = 0;           // A checksum of its kind and its maps' versions.
  std::vector<uint64_t> covers;  // One of each declared legend, and of each set's version.
  uint32_t maps = 1;             // That it holds.
  uint64_t size_bytes = 0;

  bool operator==(const ListedIndex&) const = default;
};

// A set of regions, whose large ones are to have tables.
struct DeclaredSet {
  std::string name;
  std::string field;
  std::string private_to;  // Its owner, if it was private.

  bool operator==(const DeclaredSet&) const = default;
};

struct Indexing {
  static constexpr uint64_t never = std::numeric_limits<uint64_t>::max();

  bool is_wanted = false;            // A user has asked. See control/indexes/series.h.
  std::string series;                // Empty, or what stands for its name without the numbers.
  std::vector<std::string> legends;  // Those that were declared, as JSON. The oldest is first.
  std::vector<DeclaredSet> sets;     // Likewise.
  std::vector<ListedIndex> listed;   // At most one of each kind.

  uint64_t due_clock_ms = 0;  // The cluster submits no job for it before then.
  uint32_t setbacks = 0;      // Faulty indexes and failed jobs, since a user last asked.
  uint32_t times_wrong = 0;   // That an answer from an index was. Remembered answers depend on it.

  // After a wrong answer, until a user asks again.
  [[nodiscard]] bool is_barred() const { return due_clock_ms == never; }

  bool operator==(const Indexing&) const = default;
};

struct MapRecord {
  std::string name;
  std::string owner;
  std::string version;  // The id of the job that imported it.
  std::string folder;
  Shape shape;
  CellSize cell;
  Geotransform transform{0, 1, 0, 0, 0, 1};
  LonLatGrid lon_lat;  // If its cells vary by row.

  // If they do not, these say how it goes round the Earth.
  bool wraps = false;
  double turn_cols = 0;

  // As in MapInfo, whose cell_on_the_map() is `cell`. Versions up to 0.3.0 set none of these.
  bool is_cylindrical = false;
  RowSpacing spacing = RowSpacing::even;
  Distortion distortion;

  // False in the records of earlier releases. See control/earlier_records.h.
  bool has_current_grid = false;
  bool has_judged_codes = false;

  // Whether only its manifest tells if a job must be asked about them (census/earlier_imports.h).
  bool may_have_codes_in_doubt = true;

  uint64_t size_bytes = 0;
  int64_t imported_ms = 0;

  // Empty, or JSON as a job's "legend" takes it. It comes before the map's own.
  std::string legend;

  // The revision at which the ledger accepted the import that gave it this name, if one did.
  Revision accepted = std::numeric_limits<Revision>::max();

  // The revision at which this version got its name, once its record has been changed since.
  Revision named = absent;

  // The revision that clients see, if the last change of the record was only a correction.
  Revision shown = absent;

  uint64_t generation = 0;  // See shown_revision.

  Indexing indexing;
};

struct RegionSetRecord {
  std::string name;
  std::string owner;
  std::string upload_id;  // That upload's folder holds the GeoJSON.
  uint64_t features = 0;
  uint64_t size_bytes = 0;
  uint64_t checksum = 0;
  int64_t stored_ms = 0;
  uint64_t generation = 0;  // See shown_revision.
  bool is_paged = false;  // If so, it has a directory in the GeoJSON's place (regions/paged_set.h).
  bool is_private = false;
};

enum class Role { analyst, admin, query };

// Empty or zero for no limit.
struct TokenLimits {
  std::vector<std::string> maps;  // Names, or patterns with stars.
  std::vector<std::string> region_sets;
  double queries_per_second = 0;
};

struct TokenRecord {
  std::string id;  // Not secret: it names the token in lists and when revoking.
  std::string user;
  Role role = Role::analyst;
  int64_t created_ms = 0;
  TokenLimits limits;

  // Zero for never. See control/token_expiry.h.
  int64_t expires_ms = 0;
  std::set<std::string> due_on_nodes;
  bool is_disputed = false;  // The last node to write this saw those notes, and disagreed.
  bool expired = false;
  uint64_t due_clock_ms = 0;  // If expired: the record is removed then.
};

struct Used {
  uint64_t queries = 0;
  uint64_t jobs = 0;
  uint64_t core_microseconds = 0;
  uint64_t sent_bytes = 0;

  Used& operator+=(const Used& more) {
    return *this = {queries + more.queries, jobs + more.jobs,
                    core_microseconds + more.core_microseconds, sent_bytes + more.sent_bytes};
  }
};

using UsedByUser = std::map<std::string, Used>;

// Of one day. See control/usage.h.
struct UsageRecord {
  UsedByUser users;
  std::map<std::string, std::string> last_batches;  // By control node.
};

// While it exists, its user may write into the upload's folder. Submitting the import removes it.
struct UploadRecord {
  std::string user;
  uint64_t begun_clock_ms = 0;
  bool is_brief = false;      // A control node opened it for the span of one request.
  uint64_t upload_bytes = 0;  // Charged so far.
};

// A map or a set of regions that was deleted or replaced. Its objects stay where they are, and it
// can be restored until the ledger's clock reaches `due_clock_ms`.
struct TrashRecord {
  std::string folder;
  uint64_t due_clock_ms = 0;
  int64_t deleted_ms = 0;
  MapRecord map;  // One of these two has a name.
  RegionSetRecord region_set;
  bool purged = false;
  uint64_t generation = 0;     // See shown_revision.
  bool lacks_objects = false;  // At the last take-over. See control/garbage/hold.h.

  [[nodiscard]] bool is_map() const { return !map.name.empty(); }
  [[nodiscard]] const std::string& name() const { return is_map() ? map.name : region_set.name; }
  [[nodiscard]] const std::string& owner() const { return is_map() ? map.owner : region_set.owner; }
  [[nodiscard]] uint64_t size_bytes() const { return map.size_bytes + region_set.size_bytes; }
};

// This upload was abandoned, it expired, or its job has ended. In the last case a backup may show
// the job as pending, so the upload is not due before it has had its time in the trash.
struct ClosedUploadRecord {
  std::string upload_id;
  uint64_t due_clock_ms = 0;
  std::string user;  // Who is charged for it meanwhile. Empty if it was due at once.
  bool purged = false;
};

// How long the folders that were in the store at a take-over stay. See control/garbage/hold.h.
struct HoldRecord {
  std::string take_over_id;
  uint64_t until_clock_ms = 0;
};

// The folders that one control node has found dead, for a second node to confirm and remove.
struct GarbageRecord {
  std::string node;
  std::set<std::string> folders;
};

// How far the store had come at a control node's last change. See control/proof/stamped_ledger.h.
struct StampRecord {
  std::string key;
  uint64_t generation = 0;  // Of the ledger.
  std::string store;        // Its place. See control/proof/store_place.h.

  // The last move that the node knew of when it came to trust that place.
  Revision last_move = std::numeric_limits<Revision>::max();
};

// Ties an Idempotency-Key to the one job that it made.
struct RetryRecord {
  std::string job_id;
  std::string ordered_hash;  // Of the request. The order of its groups counts.
  std::string request_hash;  // What version 0.2.0 wrote in its place, where it does not.
};

// Says that the change to a name which carried an Idempotency-Key has been made.
struct ReceiptRecord {
  std::string request_hash;
  uint64_t made_clock_ms = 0;
  uint64_t generation = 0;  // See shown_revision.
  std::string if_revision;  // The request's. Version 0.2.0 wrote none.
};

// The last delete of a name. See control/freed_names.h.
struct FreedRecord {
  uint64_t made_clock_ms = 0;
  uint64_t generation = 0;  // See shown_revision.
};

struct Activity {
  double progress = 0;
  std::string waiting_for;
  uint64_t age_ms = 0;            // Of this attempt.
  uint64_t source_outage_ms = 0;  // For how long this node itself cannot reach an import's source.
  uint64_t stuck_ms = 0;          // The same for whatever else the job needs next.
};

// What has gone wrong for a pending job. See control/scheduling/setbacks.h.
struct Setback {
  uint32_t deaths = 0;         // Of control nodes that were running it.
  bool out_of_memory = false;  // At one of those, while it ran alone.
  uint64_t most_work_done = 0;
  uint64_t stall_ms = 0;
};

// Written again and again by a control node that has jobs and is fit to run them.
struct HeartbeatRecord {
  std::map<std::string, Activity> running;  // By job id.
  std::map<std::string, std::string>
      parts;  // Of a few long jobs, as control/scheduling/live_parts.h has it.
  std::map<std::string, Setback> setbacks;  // By job id.
  std::string isolating;                    // The job that it runs alone, or is about to.
  bool uses_much_memory = false;            // And it did not when that job began to run alone.
  uint64_t store_silence_ms = 0;            // Zero unless the node seems to have lost the store.
  bool offers_queue = false;  // Its slots have lately been held by jobs that were stuck.
};

// How long the cluster has been up, at least. A node adds to it only what it has seen pass on its
// monotonic clock, so no jump of a wall clock can make a result expire early.
// Time in which no node could have restored anything from the trash is left out.
struct ClockRecord {
  uint64_t clock_ms = 0;

  // For each length of step that the clock has taken, the reading that the last such step gave.
  std::map<uint64_t, uint64_t> steps_ms;
};

// The results and uploads that were purged last, so that every node stops charging for them.
struct PurgesRecord {
  std::vector<std::string> ids;
};

// How far the store's marks are known to have come. See control/proof/marked_changes.h.
struct MarkedRecord {
  Revision revision = absent;
};

template <class Record>
struct Stored {
  Record record;
  Revision revision = absent;
  Revision created = absent;
};

// The revision that clients see, or `absent` if there is no record. A restored ledger gives out the
// revisions since its backup a second time, so the generation that wrote the record is added. That
// is a time in milliseconds (node/founding.cpp), and the sum still fits in a double.
[[nodiscard]] inline Revision shown_revision(Revision revision, uint64_t generation) {
  return revision + 1'000 * static_cast<Revision>(generation);
}

template <class Record>
[[nodiscard]] Revision shown_revision(const Stored<Record>* stored) {
  return stored ? shown_revision(stored->revision, stored->record.generation) : absent;
}

[[nodiscard]] inline Revision shown_revision(const Stored<MapRecord>* map) {
  return map && map->record.shown != absent ? map->record.shown : shown_revision<MapRecord>(map);
}

// Sealed JSON. These exist for each record above.
template <class Record>
[[nodiscard]] std::string encode_record(const Record& record);

template <class Record>
[[nodiscard]] Result<Stored<Record>> decode_record(const Entry& entry);

}  // namespace patchcensus
