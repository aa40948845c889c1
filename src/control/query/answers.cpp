#include "control/query/answers.h"

#include <cmath>
#include <numeric>

#include "analyses/whole_query.h"
#include "census/landmarks.h"
#include "cluster/underpriced.h"
#include "control/indexes/listing.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t cost_of(Duration time) {
  return cells_per_core_second * time.count() / Duration(1s).count();
}

// Workers do not interrupt a piece, so others wait for it. While cores are idle, smaller pieces
// shorten the query's own wait too, but each costs some messages.
constexpr uint64_t cost_of_piece = cost_of(16ms);
constexpr uint64_t cost_of_piece_when_idle = cost_of(6500us);

// A tiny piece spends most of its time on the way.
constexpr uint64_t least_weight_of_piece = cost_of(3ms);

// While small queries are refused, large ones get a quarter of the cores. Each account has a share
// of the workers, so a few dozen that ask about states would otherwise take nearly all.
constexpr int64_t cores_per_core_for_large = 4;
constexpr Duration longest_pause_of_large = 2s;

// A result is held as its pieces gave it, as one text, and once more while it is sent.
constexpr uint64_t copies_of_result = 3;

// A running piece's shapes are held by its driver and its lead, and twice while they are sent. So a
// query with large shapes runs fewer pieces at once.
constexpr uint64_t copies_of_order = 4;
constexpr uint64_t bytes_for_running_pieces = 128 << 20;

// Remembering takes a copy, on the loop's thread.
constexpr uint64_t most_remembered_bytes_of_piece = 4 << 20;

constexpr uint32_t misses_before_landmarks = 1;
constexpr Duration longest_unawaited_work = 60s;

constexpr std::string_view held_up_visitors = "\nheld up";  // No account's name ends so.
constexpr Duration long_leaf = 2s;
constexpr Duration long_visitors_are_remembered_for = 60s;

constexpr std::array counts_of_effort{"cache_misses", "reused_cells",     "tasks",
                                      "retries",      "store_bytes_read", "cache_bytes_read",
                                      "store_reads",  "store_bytes"};

QueryQueue::Limits limits_of_any(uint32_t live_cores) {
  const uint64_t cores = std::max(live_cores, 1U);
  return {.per_second = cores * cells_per_core_second, .turn = cores * cost_of(8ms)};
}

// Each piece of a large query fills many cores, but only of the few workers that hold its place. So
// more of its own pieces gain nothing, while those of other queries do (journal/large-queries.md).
QueryQueue::Limits limits_of_large(uint32_t cores) {
  QueryQueue::Limits limits = limits_of_any(cores);
  limits.room = 16;
  limits.more_room = std::clamp<uint64_t>(uint64_t{cores} * 3 / 2, limits.room, 256) - limits.room;
  limits.pieces_of_a_query = std::clamp(cores / 5, 6U, 32U);
  return limits;
}

// Two pieces for each core keep it busy while an answer and the next task are on their way.
QueryQueue::Limits limits_of_small(uint32_t cores) {
  QueryQueue::Limits limits = limits_of_any(cores);
  limits.room = 2 * cost_of_piece * (2 * cores + 1);
  limits.least_weight = least_weight_of_piece;
  limits.most_weight = cost_of_piece;
  return limits;
}

uint64_t largest_order_bytes(const QueryPlan& plan) {
  std::set<const Order*> seen;
  uint64_t bytes = 1;
  for (const LayerPlan& layer : plan.layers) {
    if (layer.order && seen.insert(layer.order.get()).second)
      bytes = std::max(bytes, memory_bytes_of(*layer.order));
  }
  return bytes;
}

std::shared_ptr<const QueryPlan> as_large(QueryPlan plan) {
  plan.is_small = false;
  plan.has_outrun_its_price = true;
  return std::make_shared<const QueryPlan>(std::move(plan));
}

void add_effort(Json& run, const Json& of_piece) {
  run["core_seconds"] = run["core_seconds"].get<double>() + of_piece.value("core_seconds", 0.0);
  for (const char* key : counts_of_effort) {
    run[key] = run[key].get<uint64_t>() + of_piece.value(key, uint64_t{0});
  }
}

void expect(Answers::Gathering& gathering, const std::vector<size_t>& layers) {
  gathering.layers.resize(gathering.plan->layers.size());
  gathering.wanted = layers;
  gathering.layers_left = layers.size();
  gathering.run = {{"seconds", 0.0}, {"core_seconds", 0.0}, {"reused_layers", uint64_t{0}}};
  for (const char* key : counts_of_effort) gathering.run[key] = uint64_t{0};
}

void take_layer(Answers::Gathering& gathering, size_t number,
                std::shared_ptr<const WholeLayer> layer, bool is_reused) {
  if (gathering.served) {
    const Rect& place = gathering.served->layers[number].order->place;
    layer =
        std::make_shared<WholeLayer>(WholeLayer{{landmarks_for(place, layer->result.document)}});
  }
  gathering.text_bytes += layer->text_bytes();
  gathering.layers[number] = std::move(layer);
  --gathering.layers_left;
  if (is_reused) ++gathering.run["reused_layers"].get_ref<uint64_t&>();
  if (is_reused)
    gathering.explanation.add_route(gathering.plan->placing->resolved.maps[number].record.folder,
                                    "remembered");
}

std::string landmarks_of(const QueryPiece& piece, const Answers::Gathering* found) {
  if (found == nullptr) return {};
  Writer out;
  for (const size_t layer : piece.layers) {
    out.text(found->layers[layer] ? found->layers[layer]->result.document : "");
  }
  return out.take();
}

const Answers::Gathering& present_step_of(const Answers::Gathering& gathering) {
  const auto& first = gathering.landmarks;
  return first && first->layers_left > 0 ? *first : gathering;
}

void reply_to(Answers::Gathering& gathering, const Result<>& result) {
  if (const auto reply = std::exchange(gathering.reply, nullptr)) reply(result);
}

Result<> check_has_layers(const Outcome& outcome, size_t layers) {
  size_t entries = 0;
  for (const LayerResult& layer : outcome.layers) entries += layer.regions;
  if (outcome.layers.size() == layers && outcome.entry_texts.size() == entries) return {};
  return fail(Problem::failed, "A part of the answer is missing; please report this as a bug.");
}

}  // namespace

struct Answers::Piece : QueryPiece, std::enable_shared_from_this<Piece> {
  Piece(Answers& of, QueryPiece part, std::shared_ptr<const QueryPlan> whole)
      : QueryPiece(std::move(part)), answers(of), plan(std::move(whole)) {
    ++answers.pieces_;
  }
  Piece(const Piece&) = delete;
  Piece& operator=(const Piece&) = delete;
  ~Piece() {
    if (is_over) return;
    answers.withdraw(*this);
    if (!id.empty()) answers.context_.runner.stop(id);
  }

  [[nodiscard]] const LayerPlan& layer(size_t number) const { return plan->layers[layers[number]]; }

  Answers& answers;
  std::shared_ptr<const QueryPlan> plan;
  std::vector<Waiter> waiters;  // The first has ordered it.
  std::string account;          // Whose share it takes.
  QueryQueue::Ticket ticket;
  std::vector<std::vector<Derived>> derived;  // As its order had them.
  std::string landmarks;                      // Of each layer, for its order to carry.
  std::string id;                             // Empty until its turn.
  bool is_over = false;
  std::string traceparent;
  Instant ordered = answers.context_.loop.now();
  Instant started;
};

Answers::Answers(Context& context)
    : context_(context),
      small_(context.loop, {1s, 150ms},
             [this] { return limits_of_small(context_.runner.cores()); }),
      large_(context.loop, {5s, 2s}, [this] { return present_limits_of_large(); }),
      remembered_(context.settings.request_memory_bytes / 8) {
  // A piece that waits for the store needs no core, so another takes its place.
  context.runner.on_store_wait = [this](const std::string& id) {
    if (const auto piece = started_.find(id); piece != started_.end())
      piece->second->ticket.reset();
  };
  context.rechecks.leave_queries_idle_cores = [this] {
    return pieces_ <= context_.runner.cores() / 4;
  };
}

Answers::~Answers() {
  context_.runner.on_store_wait = nullptr;
}

QueryQueue::Limits Answers::present_limits_of_large() const {
  QueryQueue::Limits limits = limits_of_large(context_.runner.cores());
  limits.per_second = static_cast<uint64_t>(static_cast<double>(limits.per_second) /
                                            std::clamp(large_cost_over_estimate_, 0.125, 1.0));
  if (!small_.is_overloaded()) return limits;
  limits.per_second /= cores_per_core_for_large * context_.settings.control_nodes;
  limits.room = context_.loop.now() < large_ones_pause_until_ ? 0 : 1;
  limits.more_room = 0;
  return limits;
}

void Answers::pause_large_ones_after(Duration processor_time) {
  if (!small_.is_overloaded()) return;
  const Duration pause = std::min<Duration>(processor_time * cores_per_core_for_large *
                                                context_.settings.control_nodes /
                                                std::max(context_.runner.cores(), 1U),
                                            longest_pause_of_large);
  large_ones_pause_until_ = context_.loop.now() + pause;
  context_.loop.after(pause, [this] { large_.start_pieces_later(); });
}

void Answers::gather(const std::shared_ptr<Gathering>& gathering) {
  std::vector<size_t> all(gathering->plan->layers.size());
  std::iota(all.begin(), all.end(), 0);
  expect(*gathering, all);
  if (!waits_for_landmarks(gathering, all)) find_or_order(gathering, all);
}

bool Answers::waits_for_landmarks(const std::shared_ptr<Gathering>& gathering,
                                  std::span<const size_t> layers) {
  const QueryPlan& plan = *gathering->plan;
  std::vector<size_t> needy;
  std::ranges::copy_if(layers, std::back_inserter(needy),
                       [&](size_t layer) { return !plan.layers[layer].landscape.empty(); });
  if (needy.empty()) return false;
  const auto of_landmarks = std::make_shared<const QueryPlan>(plan.for_landmarks(needy));
  do_without_missing_landmarks(*gathering, of_landmarks, needy);
  if (needy.empty()) return false;
  const auto go_on = [this, weak = std::weak_ptr(gathering),
                      all = std::vector(layers.begin(), layers.end())](const Result<>& found) {
    const auto same = weak.lock();
    if (!same) return;
    add_effort(same->run, same->landmarks->run);
    found ? find_or_order(same, all) : reply_to(*same, found);
  };
  const auto first = gathering->landmarks =
      std::make_shared<Gathering>(Gathering{.plan = of_landmarks,
                                            .asker = gathering->asker,
                                            .reserve = gathering->reserve,
                                            .reply = go_on,
                                            .served = gathering->plan});
  expect(*first, needy);
  find_or_order(first, needy);
  return true;
}

// Following a small place's patches takes a small part of what finding landmarks does. So nobody
// waits for those who need not, and they are found meanwhile only for a legend that keeps coming.
void Answers::do_without_missing_landmarks(Gathering& gathering,
                                           const std::shared_ptr<const QueryPlan>& of_landmarks,
                                           std::vector<size_t>& needy) {
  std::vector<size_t> missing;
  std::vector<size_t> popular;
  std::erase_if(needy, [&](size_t number) {
    const LayerPlan& layer = gathering.plan->layers[number];
    const std::string& key = of_landmarks->layers[number].key;
    if (!layer.can_be_cut || remembered_.find<WholeLayer>(key)) return false;
    missing.push_back(number);
    if (!key.empty() && !in_flight_.contains(key) && !remembered_.find<WholeLayer>(layer.key) &&
        remembered_.count_asking(key) >= misses_before_landmarks) {
      popular.push_back(number);
    }
    return true;
  });
  if (missing.empty()) return;
  gathering.plan = std::make_shared<const QueryPlan>(gathering.plan->without_landmarks(missing));
  if (popular.empty()) return;
  const auto ahead =
      std::make_shared<Gathering>(Gathering{.plan = of_landmarks,
                                            .asker = {gathering.asker.account, "landmarks"},
                                            .reserve = reserve_nothing,
                                            .served = gathering.plan});
  expect(*ahead, popular);
  ahead->reply = [this, own = ahead.get()](const Result<>& /*found*/) { unawaited_.erase(own); };
  unawaited_[ahead.get()] = ahead;
  context_.loop.after(longest_unawaited_work, [weak = std::weak_ptr(ahead)] {
    if (const auto late = weak.lock()) reply_to(*late, {});
  });
  find_or_order(ahead, popular);
}

void Answers::find_or_order(const std::shared_ptr<Gathering>& gathering,
                            std::span<const size_t> layers) {
  std::vector<size_t> missing;
  for (const size_t layer : layers) {
    const std::string& key = gathering->plan->layers[layer].key;
    if (auto known = key.empty() ? nullptr : remembered_.find<WholeLayer>(key)) {
      take_layer(*gathering, layer, std::move(known), /*is_reused=*/true);
    } else if (!join(gathering, layer)) {
      missing.push_back(layer);
    }
  }
  const Result<> ordered = missing.empty() ? Result<>() : order(gathering, missing);
  ordered ? reply_if_over(*gathering) : reply_to(*gathering, ordered);
}

void Answers::reply_if_over(Gathering& gathering) {
  const Result<> fits = check_query_result_bytes(gathering.text_bytes).and_then([&] {
    return gathering.reserve(copies_of_result * gathering.text_bytes);
  });
  if (!fits || gathering.layers_left == 0) reply_to(gathering, fits);
}

bool Answers::Gathering::can_stand_in_for(const Gathering& other) const {
  return (reply || layers_left == 0) && !plan->layers.front().key.empty() &&
         std::ranges::equal(plan->layers, other.plan->layers, {}, &LayerPlan::key, &LayerPlan::key);
}

// A small query must not wait in the queue of the large ones, unless it would soon be moved there
// too.
bool Answers::join(const std::shared_ptr<Gathering>& gathering, size_t layer) {
  const auto found = in_flight_.find(gathering->plan->layers[layer].key);
  if (found == in_flight_.end()) return false;
  const auto [piece, number] = found->second;
  if (gathering->plan->is_small && !piece->plan->is_small) {
    if (!piece->plan->has_outrun_its_price) return false;
    gathering->plan = as_large(*gathering->plan);
  }
  if (piece->waiters.back().gathering.lock() != gathering) {
    piece->waiters.push_back({gathering});
    gathering->pieces.push_back(piece->shared_from_this());
  }
  piece->waiters.back().layers.emplace_back(number, layer);
  return true;
}

Result<> Answers::order(const std::shared_ptr<Gathering>& gathering,
                        std::span<const size_t> layers) {
  const uint32_t cores = context_.runner.cores();
  if (cores == 0) {
    // Workers leave while a store's folder is away.
    if (std::string refusal = context_.surroundings.store_refusal(); !refusal.empty())
      return fail(Error{Problem::unavailable, std::move(refusal)});
    if (!context_.runner.is_calling_the_roll()) return no_workers_for_a_query();
  }
  std::ignore = leaves_its_account(*gathering);
  QueryQueue& queue = gathering->plan->is_small ? small_ : large_;
  TRY(queue.check_room(gathering->asker));
  const uint64_t most_cost = pieces_ <= cores / 4 ? cost_of_piece_when_idle : cost_of_piece;
  ++queries_ordered_;
  std::vector<QueryPiece> parts =
      gathering->plan->pieces_of(layers, most_cost, context_.store.is_remote());
  const uint64_t piece_bytes = copies_of_order * largest_order_bytes(*gathering->plan);
  const uint64_t at_once = std::max<uint64_t>(1, bytes_for_running_pieces / piece_bytes);
  TRY(gathering->reserve(gathering->plan->memory_bytes +
                         std::min<uint64_t>(at_once, parts.size()) * piece_bytes));
  for (QueryPiece& part : parts) {
    const auto piece = std::make_shared<Piece>(*this, std::move(part), gathering->plan);
    piece->account = gathering->asker.account;
    piece->traceparent = gathering->traceparent;
    Waiter& waiter = piece->waiters.emplace_back(Waiter{gathering});
    for (size_t number = 0; number < piece->layers.size(); ++number) {
      waiter.layers.emplace_back(number, piece->layers[number]);
      const std::string& key = piece->layer(number).key;
      if (!key.empty()) in_flight_[key] = {piece.get(), number};
    }
    if (!piece->layer(0).landscape.empty()) {
      piece->landmarks = landmarks_of(*piece, gathering->landmarks.get());
    }
    piece->ticket = queue.enter(
        gathering->asker, queries_ordered_, piece->cost,
        [this, weak = std::weak_ptr(piece)] {
          if (const auto wanted = weak.lock()) start(wanted);
        },
        at_once);
    gathering->pieces.push_back(piece);
  }
  return {};
}

void Answers::start(const std::shared_ptr<Piece>& piece) {
  Order order = piece->plan->order_of(*piece);
  order.carried += piece->landmarks;
  add_derived(context_.live(), piece->plan->placing->resolved.maps, order);
  piece->derived = order.derived;
  order.job_id = piece->id = "query-" + context_.surroundings.random_id();
  started_[piece->id] = piece.get();
  order.submitted_ms = context_.surroundings.wall_clock_ms();
  order.user = piece->account;
  order.traceparent = piece->traceparent;
  piece->started = context_.loop.now();
  order.urgent = piece->plan->is_small;
  context_.runner.start(order, [this, weak = std::weak_ptr(piece)](Result<Outcome> outcome) {
    const auto same = weak.lock();
    if (!same) return;
    withdraw(*same);
    const Result<> whole =
        outcome ? check_has_layers(*outcome, same->layers.size()) : fail(outcome.error());
    whole ? on_outcome(*same, std::move(*outcome)) : on_failure(*same, whole.error());
  });
}

void Answers::withdraw(Piece& piece) {
  piece.is_over = true;
  --pieces_;
  piece.ticket.reset();
  started_.erase(piece.id);
  for (size_t number = 0; number < piece.layers.size(); ++number) {
    const auto found = in_flight_.find(piece.layer(number).key);
    if (found != in_flight_.end() && found->second.piece == &piece) in_flight_.erase(found);
  }
}

// Most tiny places are asked about once, and would fill the memory within seconds.
bool Answers::is_worth_remembering(const LayerPlan& layer) {
  if (layer.key.empty()) return false;
  return layer.cost > cost_of(2ms) || remembered_.held_bytes() < remembered_.budget_bytes() / 8 ||
         remembered_.count_asking(layer.key) > 0;
}

void Answers::on_outcome(const Piece& piece, Outcome outcome) {
  const Json& effort = outcome.document["run"];
  context_.meters.on_computed(effort);
  context_.usage.count_computing(piece.layer(0).order->user, effort);
  const bool is_landmarks = !piece.layer(0).order->carried.empty();
  const bool is_short = outcome.text_bytes() <= most_remembered_bytes_of_piece || is_landmarks;
  const std::chrono::duration<double> took(effort.value("core_seconds", 0.0));
  if (!piece.plan->is_small) {
    pause_large_ones_after(ceil<Duration>(took));
    const double ratio = took.count() * cells_per_core_second / static_cast<double>(piece.cost + 1);
    large_cost_over_estimate_ =
        std::lerp(large_cost_over_estimate_, std::min(ratio, 2.0), 1.0 / 64);
  }
  WholeLayers layers;
  auto entry = std::make_move_iterator(outcome.entry_texts.begin());
  for (LayerResult& result : outcome.layers) {
    const auto first = std::exchange(entry, entry + static_cast<ptrdiff_t>(result.regions));
    const LayerPlan& plan = piece.layer(layers.size());
    layers.push_back(std::make_shared<WholeLayer>(WholeLayer{std::move(result), {first, entry}}));
    if (!is_short || !is_worth_remembering(plan)) continue;
    remembered_.put(plan.key, *layers.back(), ceil<Duration>(took / piece.layers.size()));
  }
  if (!is_landmarks) offer_for_a_recheck(piece, outcome.trace, layers);
  for (const Waiter& waiter : piece.waiters) {
    const auto gathering = waiter.gathering.lock();
    if (!gathering) continue;
    const bool is_reused = &waiter != &piece.waiters.front();
    if (!is_reused) add_effort(gathering->run, effort);
    gathering->explanation.add_piece(piece.ordered, piece.started, context_.loop.now(),
                                     outcome.trace);
    for (const auto& [here, there] : waiter.layers) {
      take_layer(*gathering, there, layers[here], is_reused);
    }
    reply_if_over(*gathering);
  }
}

// One of its layers, which is then cut by place if it can be, as it may be a continent.
void Answers::offer_for_a_recheck(const Piece& piece, const Trace& trace,
                                  const WholeLayers& layers) {
  const Resolved& resolved = piece.plan->placing->resolved;
  if (trace.routes.empty() || resolved.maps_per_layer() > 1) return;
  const auto& [folder, kind] = trace.routes[queries_ordered_ % trace.routes.size()];
  const auto layer = std::ranges::find(piece.layers, folder, [&](size_t each) -> auto& {
    return resolved.maps[each].record.folder;
  });
  if (layer == piece.layers.end()) return;
  const size_t number = layer - piece.layers.begin();
  const LayerPlan& plan = piece.layer(number);
  if ((!plan.can_be_cut && !plan.landscape.empty()) || !context_.rechecks.wants_one_from(kind))
    return;
  Order order = piece.plan->order_of({.layers = {*layer}});
  if (plan.can_be_cut) order.form = OrderForm::query_in_parts;
  order.derived = {piece.derived[number]};
  const MapRecord& map = resolved.maps[*layer].record;
  context_.rechecks.offer(
      kind, {std::move(order), {{map.name, map.version, map.folder}}, {layers[number]}});
}

void Answers::on_failure(const Piece& piece, const Error& error) {
  for (const Waiter& waiter : piece.waiters) {
    const auto gathering = waiter.gathering.lock();
    if (!gathering) continue;
    std::vector<size_t> own;
    own.reserve(waiter.layers.size());
    for (const auto& [here, there] : waiter.layers) own.push_back(there);
    if (is_underpriced(error) && piece.plan->is_small) {
      order_as_large(gathering);
      continue;
    }
    own.size() == piece.layers.size() ? reply_to(*gathering, fail(error))
                                      : find_or_order(gathering, own);
  }
}

// Its other pieces are likely to be as slow, so they give up their places too.
void Answers::order_as_large(const std::shared_ptr<Gathering>& gathering) {
  gathering->plan = as_large(*gathering->plan);
  order_again(gathering);
}

// Workers interrupt no piece and know only accounts. So the visitors who would wait behind
// another's long piece count as one further account.
bool Answers::leaves_its_account(Gathering& gathering) {
  if (gathering.plan->is_small || gathering.asker.account.ends_with(held_up_visitors) ||
      !large_.is_held_up_by_another_visitor(gathering.asker) || has_long_queries(gathering.asker))
    return false;
  gathering.asker.account += held_up_visitors;
  return true;
}

bool Answers::has_long_queries(const QueryQueue::Asker& asker) {
  std::erase_if(long_visitors_, [&](const auto& visitor) {
    return context_.loop.now() - visitor.second > long_visitors_are_remembered_for;
  });
  return long_visitors_.contains({asker.account, asker.visitor});
}

// Or that further account would fill with long pieces in its turn. The age of a piece would not
// tell, since a short one may be the older, and wait behind the leaf of a long one.
bool Answers::returns_to_its_account(Gathering& gathering) {
  if (!gathering.asker.account.ends_with(held_up_visitors)) return false;
  QueryQueue::Asker at_first = gathering.asker;
  at_first.account.resize(at_first.account.size() - held_up_visitors.size());
  const auto is_long = [&](const auto& piece) {
    return context_.runner.longest_leaf_of(piece->id) > long_leaf;
  };
  if (std::ranges::any_of(gathering.pieces, is_long) && large_.has_another_visitor(gathering.asker))
    long_visitors_[{at_first.account, at_first.visitor}] = context_.loop.now();
  if (!has_long_queries(at_first)) return false;
  gathering.asker = at_first;
  return true;
}

void Answers::pass_long_pieces(const std::shared_ptr<Gathering>& whole) {
  const auto step = &present_step_of(*whole) == whole.get() ? whole : whole->landmarks;
  if (step->reply && (returns_to_its_account(*step) || leaves_its_account(*step)))
    order_again(step);
}

void Answers::order_again(const std::shared_ptr<Gathering>& gathering) {
  for (const auto& piece : std::exchange(gathering->pieces, {})) {
    for (Waiter& waiter : piece->waiters) {
      if (waiter.gathering.lock() == gathering) waiter.gathering.reset();
    }
  }
  std::vector<size_t> missing;
  for (const size_t layer : gathering->wanted) {
    if (!gathering->layers[layer]) missing.push_back(layer);
  }
  find_or_order(gathering, missing);
}

bool Answers::is_queued(const Gathering& whole) {
  const Gathering& gathering = present_step_of(whole);
  return gathering.layers_left > 0 &&
         std::ranges::all_of(gathering.pieces, &std::string::empty, &Piece::id);
}

std::string Answers::set_aside_if_stuck(const Gathering& gathering) {
  std::string reason;
  for (const auto& piece : present_step_of(gathering).pieces) {
    if (piece->is_over || piece->id.empty()) continue;
    if (std::string own = context_.runner.waiting_for(piece->id); !own.empty()) {
      piece->ticket.reset();
      reason = std::move(own);
    }
  }
  return reason;
}

}  // namespace patchcensus
