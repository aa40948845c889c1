#include "control/query/queries.h"

#include "analyses/whole_query.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

// A query that would wait longer for its turn is refused.
constexpr Duration longest_wait_of_small = 1s;
constexpr Duration longest_wait_of_large = 5s;

// One that takes longer gets an error. Its workers or its cells are probably away.
constexpr Duration deadline_of_small = 20s;
constexpr Duration deadline_of_large = 60s;

// Each piece of a large query fills many cores by itself.
constexpr size_t places_for_large = 8;

// These wait for one read of the ledger and one of a few threads. All accounts share twice as many.
constexpr size_t max_preparing_per_account = 256;

constexpr int most_tries = 3;

// A result is held as its pieces gave it, as one text, and once more while it is sent.
constexpr uint64_t copies_of_result = 3;

QueryQueue::Limits limits_of(uint32_t cores, Duration longest_wait, size_t places) {
  return {longest_wait, cores * cells_per_core_second * (longest_wait / 1s), places};
}

// The counts and the processor time of all pieces together.
Json effort_of(const std::vector<Outcome>& outcomes) {
  Json run = {{"core_seconds", 0.0}};
  for (const Outcome& outcome : outcomes) {
    const Json& own = outcome.document.at("run");
    run["core_seconds"] = run["core_seconds"].get<double>() + own.value("core_seconds", 0.0);
    for (const char* key : {"cache_misses", "reused_cells", "tasks", "retries", "store_bytes_read",
                            "cache_bytes_read"}) {
      run[key] = run.value(key, uint64_t{0}) + own.value(key, uint64_t{0});
    }
  }
  return run;
}

Result<std::string> text_of(const Resolved& resolved, std::vector<Outcome> outcomes,
                            const Json& more_run) {
  std::vector<LayerName> names;
  names.reserve(resolved.maps.size());
  for (const auto& map : resolved.maps) names.push_back({map.record.name, map.record.version});
  std::vector<LayerResult> layers;
  std::vector<std::string> entries;
  for (Outcome& outcome : outcomes) {
    std::ranges::move(outcome.layers, std::back_inserter(layers));
    std::ranges::move(outcome.entry_texts, std::back_inserter(entries));
    TRY_ASSIGN(auto unpacked, outcome.entries.inline_texts());
    std::ranges::move(unpacked, std::back_inserter(entries));
  }
  std::string document = resolved.has_layers ? document_of_layers(names, layers, more_run)
                                             : document_of_one(names, layers.front(), more_run);
  return with_entries(std::move(document), entries).append("\n");
}

}  // namespace

struct Queries::Asked : Query {
  uint64_t number = 0;
  Instant came;
  Reply<std::string> reply;
  int tries = 0;
  std::shared_ptr<void> place_while_preparing;

  // Of the present try.
  std::shared_ptr<const Placing> placing;
  QueryPlan plan;
  std::vector<QueryQueue::Ticket> tickets;  // Null for a piece that is done.
  std::vector<Outcome> outcomes;
  size_t pieces_left = 0;
  uint64_t text_bytes = 0;

  [[nodiscard]] QueryQueue::Asker asker() const { return {caller.user, visitor}; }
};

template <class Then>
auto Queries::for_this_try(const Asked& asked, Then then) {
  return [this, number = asked.number, tries = asked.tries, then](auto&&... values) {
    const auto found = unanswered_.find(number);
    if (found == unanswered_.end() || found->second->tries != tries) return;
    const std::shared_ptr<Asked> alive = found->second;
    then(*alive, std::forward<decltype(values)>(values)...);
  };
}

// Two pieces for each core keep it busy while an answer and the next task are on their way.
Queries::Queries(Context& context, Jobs& jobs, std::shared_ptr<Placer> placer)
    : context_(context),
      jobs_(jobs),
      placer_(std::move(placer)),
      small_(context.loop,
             [&runner = context.runner] {
               return limits_of(runner.cores(), longest_wait_of_small, 2 * runner.cores() + 2);
             }),
      large_(context.loop, [&runner = context.runner] {
        return limits_of(runner.cores(), longest_wait_of_large, places_for_large);
      }) {}

std::function<void()> Queries::ask(Query query, Reply<std::string> reply) {
  const uint64_t number = ++asked_so_far_;
  const auto asked = std::make_shared<Asked>(
      Asked{std::move(query), number, context_.loop.now(), std::move(reply)});
  unanswered_[number] = asked;
  if (const Result<> room = check_room(*asked); !room) {
    end(*asked, fail(room.error()));
    return [] {};
  }
  ++preparing_[asked->caller.user];
  asked->place_while_preparing = {asked.get(), [this, user = asked->caller.user](void* /*asked*/) {
                                    if (--preparing_[user] == 0) preparing_.erase(user);
                                  }};
  context_.loop.after(deadline_of_small, [this, number] { end_if_late(number); });
  begin(*asked);
  return [this, number] {
    if (const auto gone = unanswered_.extract(number)) stop_pieces(*gone.mapped());
  };
}

// It is not yet known whether the query is small. But if small ones must wait, so must all.
Result<> Queries::check_room(const Asked& asked) const {
  size_t all = 0;
  for (const auto& [account, count] : preparing_) all += count;
  const auto own = preparing_.find(asked.caller.user);
  if (own != preparing_.end() &&
      (own->second >= max_preparing_per_account || all >= 2 * max_preparing_per_account)) {
    return fail(Problem::overloaded, "This node is reading as many queries as it can; try again.");
  }
  return small_.check_room(asked.asker());
}

void Queries::begin(Asked& asked) {
  ++asked.tries;
  context_.ledger.catch_up(for_this_try(asked, [this](Asked& same, const Result<>& caught_up) {
    const auto caller =
        caught_up.and_then([&] { return caller_with(context_.live(), same.caller.token_hash); });
    if (!caller) return end(same, fail(caller.error()));
    const auto id = same.geojson ? std::nullopt : job_with_regions(same.request);
    if (!id) return prepare(same, std::nullopt);
    jobs_.status(*id, for_this_try(same, [this](Asked& still, const Result<JobStatus>& found) {
      found ? prepare(still, found->job) : end(still, fail(found.error()));
    }));
  }));
}

void Queries::prepare(Asked& asked, std::optional<JobRecord> earlier) {
  auto placing = placing_for(context_.live(), asked.request, asked.geojson, std::move(earlier));
  const Result<> is_query =
      placing ? check_is_a_query(placing->resolved.job) : fail(placing.error());
  if (!is_query) return end(asked, fail(is_query.error()));
  asked.placing = std::make_shared<const Placing>(std::move(*placing));
  gate_.offload_or_give_up(
      asked.caller.user,
      [placer = placer_, wanted = std::weak_ptr(asked.placing), reserve = asked.reserve,
       tiny_cells = context_.settings.tiny_job_cells]() -> Result<QueryPlan> {
        const auto still = wanted.lock();
        if (!still) return fail(Problem::failed, "The query was called off.");
        TRY_ASSIGN(const auto placed, placer->place(*still, reserve));
        return plan_query(still->resolved, placed, tiny_cells);
      },
      for_this_try(asked, [this](Asked& same, Result<QueryPlan> plan) {
        plan ? enqueue(same, std::move(*plan)) : fail_or_begin_again(same, plan.error());
      }));
}

void Queries::enqueue(Asked& asked, QueryPlan plan) {
  asked.place_while_preparing.reset();
  if (context_.runner.cores() == 0) {
    return end(asked,
               fail(Problem::unavailable, "No workers are alive; try again when one joins."));
  }
  QueryQueue& queue = plan.is_small ? small_ : large_;
  if (const Result<> room = queue.check_room(asked.asker()); !room) {
    return end(asked, fail(room.error()));
  }
  asked.plan = std::move(plan);
  asked.pieces_left = asked.plan.pieces.size();
  asked.outcomes.assign(asked.pieces_left, {});
  asked.text_bytes = 0;
  const std::string id = context_.surroundings.random_id();
  for (size_t piece = 0; piece < asked.pieces_left; ++piece) {
    auto& [order, cost] = asked.plan.pieces[piece];
    order.job_id = fmt::format("query-{}-{}", id, piece);
    order.user = asked.caller.user;
    order.submitted_ms = context_.surroundings.wall_clock_ms();
    asked.tickets.push_back(
        queue.enter(asked.asker(), cost,
                    for_this_try(asked, [this, piece](Asked& same) { start_piece(same, piece); })));
  }
}

void Queries::start_piece(Asked& asked, size_t piece) {
  if (asked.tickets.empty()) return;  // Another piece has failed.
  context_.runner.start(asked.plan.pieces[piece].order,
                        for_this_try(asked, [this, piece](Asked& same, Result<Outcome> outcome) {
                          on_outcome(same, piece, std::move(outcome));
                        }));
}

void Queries::on_outcome(Asked& asked, size_t piece, Result<Outcome> outcome) {
  asked.tickets[piece].reset();
  if (!outcome) return fail_or_begin_again(asked, outcome.error());
  if (outcome->layers.empty()) {  // An analysis of two maps, which was cut by place.
    outcome->layers = {as_layer(outcome->document, outcome->entries.count())};
  }
  asked.text_bytes += outcome->text_bytes();
  const Result<> fits = check_query_result_bytes(asked.text_bytes).and_then([&] {
    return asked.reserve(copies_of_result * asked.text_bytes);
  });
  if (!fits) return end(asked, fail(fits.error()));
  context_.meters.on_computed(outcome->document["run"]);
  outcome->meters.clear();  // The request's own quota counts it now.
  asked.outcomes[piece] = std::move(*outcome);
  if (--asked.pieces_left == 0) write_answer(asked);
}

// Copying a short text takes less time than handing it to another thread.
void Queries::write_answer(Asked& asked) {
  constexpr uint64_t most_bytes_on_the_loop = 256 << 10;
  Json run = {{"seconds", Seconds(context_.loop.now() - asked.came).count()}};
  run.update(effort_of(asked.outcomes));
  const auto write = [placing = asked.placing, run,
                      outcomes =
                          std::make_shared<std::vector<Outcome>>(std::move(asked.outcomes))] {
    return text_of(placing->resolved, std::move(*outcomes), run);
  };
  if (asked.text_bytes <= most_bytes_on_the_loop) return end(asked, write());
  gate_.offload(asked.caller.user, write,
                for_this_try(asked, [this](Asked& same, Result<std::string> text) {
                  end(same, std::move(text));
                }));
}

// A purge can remove a map before this node has heard that it was deleted.
void Queries::fail_or_begin_again(Asked& asked, const Error& error) {
  stop_pieces(asked);
  if (error.problem == Problem::bad_input || error.problem == Problem::overloaded) {
    return end(asked, fail(error));
  }
  context_.ledger.catch_up(for_this_try(asked, [this, error](Asked& same,
                                                             const Result<>& caught_up) {
    if (!caught_up) return end(same, fail(caught_up.error()));
    if (same.placing->is_current(context_.live())) return end(same, fail(error));
    if (same.tries < most_tries) return begin(same);
    end(same, fail(Problem::unavailable, "The maps keep changing while they are read; try again."));
  }));
}

void Queries::end_if_late(uint64_t number) {
  const auto found = unanswered_.find(number);
  if (found == unanswered_.end()) return;
  const std::shared_ptr<Asked> asked = found->second;
  const Duration deadline = asked->plan.is_small ? deadline_of_small : deadline_of_large;
  if (const Duration left = asked->came + deadline - context_.loop.now(); left > Duration{}) {
    return context_.loop.after(left, [this, number] { end_if_late(number); });
  }
  std::string reason;
  for (const QueryPiece& piece : asked->plan.pieces) {
    if (reason.empty()) reason = context_.runner.waiting_for(piece.order.job_id);
  }
  end(*asked, fail(Problem::unavailable,
                   "The query was not done within {} s; try again, or submit it as a job.{}{}",
                   deadline / 1s, reason.empty() ? "" : " ", reason));
}

void Queries::stop_pieces(Asked& asked) {
  for (size_t piece = 0; piece < asked.tickets.size(); ++piece) {
    if (asked.tickets[piece]) context_.runner.stop(asked.plan.pieces[piece].order.job_id);
  }
  asked.tickets.clear();
}

// Requires: the caller keeps `asked` alive.
void Queries::end(Asked& asked, Result<std::string> answer) {
  stop_pieces(asked);
  unanswered_.erase(asked.number);
  if (const auto caller = caller_with(context_.live(), asked.caller.token_hash); !caller) {
    answer = fail(caller.error());
  }
  context_.meters.queries.count(answer ? nullptr : &answer.error(),
                                Seconds(context_.loop.now() - asked.came).count());
  asked.reply(std::move(answer));
}

}  // namespace patchcensus
