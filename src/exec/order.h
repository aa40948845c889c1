// What an executor is asked to compute, and what it gives back.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/json.h"
#include "base/memory_meter.h"
#include "base/result.h"
#include "base/trace.h"
#include "census/layers.h"
#include "census/region_entries.h"
#include "grid/rect.h"
#include "outputs/stored_output.h"
#include "store/derived.h"

namespace patchcensus {

class RegionSet;

// One map of an order for several (analyses/layer_orders.h).
struct OrderedLayer {
  std::string name;
  std::string regions_key;  // The job's polygons, as they lie on this map.
};

// How an order is carried out. A query writes nothing to the store, and has no output_folder.
enum class OrderForm : uint8_t {
  job,
  query_in_parts,  // It is cut by place, as a job is. It has only one pass.
  whole_query,     // One worker does all of it (analyses/whole_query.h).
};

// The executors pass this on. Only analyses/workloads.cpp knows the kinds and their requests.
struct Order {
  std::string job_id;
  bool urgent = false;  // Its tasks pass those of the other jobs. For small windows.
  std::string kind;
  std::string request;                   // JSON.
  std::vector<std::string> map_folders;  // The imported maps that it reads.
  std::string output_folder;             // For all that it stores. Folders end in a slash.
  std::string regions_key;               // The object that holds the job's polygons, if it has any.
  std::string carried;  // The Outcome::next_pass of the pass before. Empty in the first.
  std::string user;
  std::string stamp;  // A store without this (store/stamps.h) is a copy that may lack the inputs.
  std::string probe_folder;  // If set, workers first show there that their writes arrive.

  // An import's size is not known beforehand. Each leaf and each lead stops it at this much.
  uint64_t max_stored_bytes = UINT64_MAX;

  // Where memory is short, the leads of older jobs go first (cluster/lead_room.h).
  uint64_t submitted_ms = 0;

  std::string traceparent;  // A query's, if its client sent one. Its reads of a bucket carry it.

  // A busy driver makes few and large leaves, unless this is set. Workers are not told of it.
  bool needs_usual_leaves = false;

  OrderForm form = OrderForm::job;
  std::vector<OrderedLayer> layers;  // Empty, or one for each of `map_folders`.

  // A query's polygons, in place of `regions_key`. Workers get them as their tasks' attachments.
  std::shared_ptr<const RegionSet> regions;

  // A query's first map, and the part of it that is read. They decide which workers are asked.
  Rect map_rect;
  Rect place;

  // Begins the names of what its passes leave to each other. Only order_of_layer sets it.
  std::string scratch_prefix;

  std::vector<std::vector<Derived>> derived;  // Empty, or the indexes of each of `map_folders`.
  bool gives_way = false;                     // It builds an index, so all other tasks go first.
};

// The error of an import that has passed Order::max_stored_bytes.
[[nodiscard]] inline tl::unexpected<Error> no_room_for_map(uint64_t room_bytes) {
  return fail(Problem::conflict,
              "This map needs more than the {} bytes that would bring your maps to twice "
              "max_map_bytes_per_user; delete some, or ask an admin to raise it.",
              room_bytes);
}

struct Outcome {
  // A census's whole result, with `run.core_seconds` and more in `run`. After an import, which has
  // made the map durable and whole in its folder: {"size": [cols, rows], "bytes", "run"}.
  Json document = Json::object();
  std::vector<StoredOutput> outputs;  // Those that the pass has completed.
  RegionEntries entries;              // With regions, the document lacks these.

  // An order with layers, and a whole query, gives these. Its document then has only a `run`, and
  // its entries are those of each layer in turn. A whole query has them as text.
  std::vector<LayerResult> layers;
  std::vector<std::string> entry_texts;
  Trace trace;              // Of a query.
  bool ends_layer = false;  // With this pass, the document so far is a layer's whole result.

  // If set, the job goes on with another pass, which is told this. Every task carries it.
  std::optional<std::string> next_pass;

  // On a control node, these count its bytes among those of all roots for as long as it lives.
  std::vector<std::shared_ptr<const MemoryMeter>> meters;

  // A job's outcome is that of all its passes together.
  void add(Outcome later);

  // Of its layers and its entries.
  [[nodiscard]] uint64_t text_bytes() const;
};

}  // namespace patchcensus
