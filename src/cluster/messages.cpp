#include "cluster/messages.h"

#include <limits>

#include "base/bytes.h"
#include "base/valid_text.h"
#include "engine/engine.h"
#include "merge/summary_bytes.h"

namespace patchcensus {
namespace {

constexpr FormatTag message_tag = "PCmsg";

// An item can take 70 times more in memory than in a message. The longest true list has one for
// each of 10,000 maps, and for each map that a pending job still reads.
constexpr uint64_t max_list_items = 100'000;

// A worker's name and its sentences go into the ledger.
constexpr size_t max_name_bytes = 512;
constexpr size_t max_sentence_bytes = 4 << 10;

// The fields of each type, in the order in which they travel.
template <class T>
auto fields_of(T& v) {
  using Plain = std::remove_const_t<T>;
  using std::is_same_v;
  if constexpr (is_same_v<Plain, Ticket>) return std::tie(v.lead, v.part);
  if constexpr (is_same_v<Plain, Branch>) return std::tie(v.rect, v.first_leaf, v.leaves);
  if constexpr (is_same_v<Plain, PlanSettings>)
    return std::tie(v.pools, v.fan_in, v.grain_side, v.empty_pools, v.wanted_leaves, v.is_busy,
                    v.cuts_by_cost);
  if constexpr (is_same_v<Plain, Order>) {
    return std::tie(v.job_id, v.urgent, v.kind, v.request, v.map_folders, v.output_folder,
                    v.regions_key, v.carried, v.user, v.stamp, v.probe_folder, v.max_stored_bytes,
                    v.submitted_ms, v.form, v.layers, v.derived, v.gives_way, v.traceparent,
                    v.place);
  }
  if constexpr (is_same_v<Plain, OrderedLayer>) return std::tie(v.name, v.regions_key);
  if constexpr (is_same_v<Plain, Derived>) return std::tie(v.kind, v.folder);
  if constexpr (is_same_v<Plain, Trace>) return std::tie(v.steps, v.routes);
  if constexpr (is_same_v<Plain, TraceRoute>) return std::tie(v.map_folder, v.route);
  if constexpr (is_same_v<Plain, TraceStep>) {
    return std::tie(v.what, v.node, v.start_microseconds, v.length_microseconds, v.reads, v.bytes,
                    v.repeats);
  }
  if constexpr (is_same_v<Plain, Error>) return std::tie(v.problem, v.message);
  if constexpr (is_same_v<Plain, Effort>) {
    return std::tie(v.cpu_microseconds, v.store_bytes, v.cache_bytes, v.cache_misses, v.tiles,
                    v.tasks, v.retries, v.largest_answer_bytes, v.stored_bytes, v.reused_cells,
                    v.store_reads, v.bytes_of_store_reads, v.bad_derived, v.trace);
  }
  if constexpr (is_same_v<Plain, Task>) {
    return std::tie(v.reply_to, v.ticket, v.order, v.plan, v.branch, v.attachment, v.reply_lanes,
                    v.lacks_body, v.is_spare, v.pools, v.likely_microseconds, v.has_lost_workers,
                    v.body_bytes, v.turn, v.is_retry);
  }
  if constexpr (is_same_v<Plain, Heartbeat>)
    return std::tie(v.worker, v.ticket, v.cells_done, v.waiting_for, v.asks, v.next_in_ms,
                    v.is_stalled, v.lacks_store, v.is_waiting, v.shows_life, v.lacks_body,
                    v.stored_bytes, v.load, v.is_fetching, v.longest_leaf_ms);
  if constexpr (is_same_v<Plain, PartAnswer>)
    return std::tie(v.worker, v.ticket, v.effort, v.bytes, v.load);
  if constexpr (is_same_v<Plain, Failure>) return std::tie(v.worker, v.ticket, v.error, v.is_final);
  if constexpr (is_same_v<Plain, HandBack>) return std::tie(v.worker, v.ticket, v.is_busy);
  if constexpr (is_same_v<Plain, Decision>)
    return std::tie(v.lead_address, v.ticket, v.is_wanted, v.pools);
  if constexpr (is_same_v<Plain, TaskBody>)
    return std::tie(v.lead_address, v.ticket, v.request, v.attachment);
  if constexpr (is_same_v<Plain, LivePools>) return std::tie(v.count, v.empty, v.workers);
  if constexpr (is_same_v<Plain, LiveWorker>)
    return std::tie(v.name, v.address, v.cores, v.seats, v.warmth);
  if constexpr (is_same_v<Plain, PoolShare>) return std::tie(v.pools, v.seats);
  if constexpr (is_same_v<Plain, Presence>) {
    return std::tie(v.name, v.leaving, v.address, v.number, v.share, v.news_checksum, v.cores,
                    v.warmth, v.takes_queries);
  }
  if constexpr (is_same_v<Plain, MapWarmth>)
    return std::tie(v.map, v.packs_of_map, v.first_indexes, v.further_indexes, v.whole_copies,
                    v.shards_with_cells, v.shards_with_indexes, v.first_copies);
  if constexpr (is_same_v<Plain, RollCall>) return std::tie();
  if constexpr (is_same_v<Plain, LaneLost>) return std::tie(v.worker, v.lane);
  if constexpr (is_same_v<Plain, NewestStamp>) return std::tie(v.key);
  if constexpr (is_same_v<Plain, Probe>) return std::tie(v.worker, v.folder);
  if constexpr (is_same_v<Plain, ProbeFound>) return std::tie(v.folder);
  if constexpr (is_same_v<Plain, QueryBan>) return std::tie(v.query, v.error);
  if constexpr (is_same_v<Plain, NewMap>) return std::tie(v.folder, v.rect);
  if constexpr (is_same_v<Plain, LiveMaps>) return std::tie(v.is_known, v.newest, v.folders);
  if constexpr (is_same_v<Plain, Partner>) return std::tie(v.pool, v.name, v.address, v.seats);
  if constexpr (is_same_v<Plain, Assignment>) {
    return std::tie(v.replaces, v.share, v.grain_side, v.maps, v.partners);
  }
}

template <class T>
void put(Writer& out, const T& value) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    out.number(static_cast<uint64_t>(value));
  } else if constexpr (std::is_same_v<T, std::string>) {
    out.text(value);
  } else if constexpr (std::is_same_v<T, Rect>) {
    write(out, value);
  } else if constexpr (requires { value.size(); }) {
    out.number(value.size());
    for (const auto& item : value) put(out, item);
  } else if constexpr (requires { value.index(); }) {
    out.number(value.index());
    std::visit([&](const auto& chosen) { put(out, chosen); }, value);
  } else {
    std::apply([&](const auto&... field) { (put(out, field), ...); }, fields_of(value));
  }
}

template <size_t index = 0, class Variant>
void choose(Variant& value, size_t wanted) {
  if (wanted == index) value.template emplace<index>();
  if constexpr (index + 1 < std::variant_size_v<Variant>) choose<index + 1>(value, wanted);
}

template <class T>
void get(Reader& in, T& value) {
  if constexpr (std::is_integral_v<T>) {
    value = static_cast<T>(in.number_up_to(std::numeric_limits<T>::max()));
  } else if constexpr (std::is_same_v<T, Problem>) {
    value = static_cast<Problem>(in.number_up_to(static_cast<uint64_t>(Problem::failed)));
  } else if constexpr (std::is_same_v<T, OrderForm>) {
    value = static_cast<OrderForm>(in.number_up_to(static_cast<uint64_t>(OrderForm::whole_query)));
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = in.text();
  } else if constexpr (std::is_same_v<T, Rect>) {
    value = read_rect(in);
  } else if constexpr (requires { value.size(); }) {
    const size_t count = in.count();
    value.resize(in.require(count <= max_list_items) ? count : 0);
    for (auto& item : value) get(in, item);
  } else if constexpr (requires { value.index(); }) {
    choose(value, in.number_up_to(std::variant_size_v<T> - 1));
    std::visit([&](auto& chosen) { get(in, chosen); }, value);
  } else {
    std::apply([&](auto&... field) { (get(in, field), ...); }, fields_of(value));
  }
}

bool is_usable(const Task& task) {
  return task.plan.pools > 0 && task.plan.fan_in > 1 && task.branch.leaves > 0 &&
         !task.branch.rect.empty() &&
         (task.order.derived.empty() ||
          task.order.derived.size() == task.order.map_folders.size()) &&
         (task.order.layers.empty() || task.order.layers.size() == task.order.map_folders.size());
}

template <class T>
void bound_texts(Reader& in, T& message) {
  if constexpr (requires { message.worker; }) in.require(message.worker.size() <= max_name_bytes);
  if constexpr (std::is_same_v<T, Presence>) {
    in.require(message.name.size() <= max_name_bytes && message.address.size() <= max_name_bytes);
  } else if constexpr (std::is_same_v<T, Probe>) {
    in.require(message.folder.size() <= max_name_bytes);
  } else if constexpr (std::is_same_v<T, QueryBan>) {
    in.require(message.query.size() <= max_name_bytes);
    message.error.message = shortened(message.error.message, max_sentence_bytes);
  } else if constexpr (std::is_same_v<T, Heartbeat>) {
    message.waiting_for = shortened(message.waiting_for, max_sentence_bytes);
  } else if constexpr (std::is_same_v<T, Failure>) {
    message.error.message = shortened(message.error.message, max_sentence_bytes);
  }
}

template <class T>
uint64_t checksum_of_fields(const T& value) {
  Writer out;
  put(out, value);
  return checksum(out.take());
}

}  // namespace

const std::vector<uint32_t>& LivePools::members_of(uint32_t pool) const {
  if (!by_pool.empty()) return by_pool[pool];
  for (uint32_t place = 0; place < workers.size(); ++place) {
    for (const uint32_t seat : workers[place].seats) {
      std::vector<uint32_t>& members = by_pool[seat];
      if (members.empty() || members.back() != place) members.push_back(place);
    }
  }
  return by_pool[pool];
}

uint64_t checksum_of(const LiveMaps& maps) {
  return checksum_of_fields(maps);
}

uint64_t checksum_of(const std::vector<Partner>& partners) {
  return checksum_of_fields(partners);
}

std::string encode(const Message& message) {
  Writer out;
  out.number(format_version);
  put(out, message);
  return seal(message_tag, out.take());
}

std::optional<Message> decode_message(std::string_view sealed) {
  const auto body = unseal(message_tag, sealed);
  if (!body) return std::nullopt;
  Reader in(*body);
  in.require(in.number() == format_version);
  Message message;
  get(in, message);
  std::visit([&](auto& chosen) { bound_texts(in, chosen); }, message);
  if (const auto* task = std::get_if<Task>(&message)) in.require(is_usable(*task));
  if (const auto* presence = std::get_if<Presence>(&message)) {
    in.require(presence->cores > 0 && presence->cores <= max_worker_cores);
  }
  return in.finished() ? std::optional(std::move(message)) : std::nullopt;
}

}  // namespace patchcensus
