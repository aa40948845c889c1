#include "control/query/queries.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "analyses/layer_orders.h"
#include "base/called_off.h"
#include "base/working_for.h"
#include "cluster/death_note.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

// A query that takes longer gets an error. Its workers or its cells are probably away.
constexpr Duration deadline_of_small = 20s;
constexpr Duration deadline_of_large = 60s;

// Clients wait for the longer of those, and the query must still be computed.
constexpr Duration longest_wait_for_workers = 50s;

// A crashed thread is held for a second (node/last_words.h), and its client must hear within that.
constexpr Duration sweep_every = 100ms;
constexpr Duration may_be_stuck_after = 1s;

// A few that are slow to prepare, or a pause of the whole node, are no overload.
constexpr size_t fewest_for_an_overload = 32;

constexpr Duration length_of_ban = 10min;
constexpr size_t most_bans_of_others = 1000;

constexpr int most_tries = 3;

constexpr Duration small_is_slow_after = 1s;
constexpr Duration large_is_slow_after = 10s;
constexpr Duration log_a_slow_one_every = 1s;

// Whether little is left for this node to compress.
bool is_mostly_compressed(const WholeLayers& layers) {
  uint64_t plain_bytes = 0;
  for (const auto& layer : layers) plain_bytes += layer->is_compressed() ? 0 : layer->text_bytes();
  return plain_bytes <= 64 << 10 && std::ranges::any_of(layers, &WholeLayer::is_compressed);
}

// Copying or decompressing a short text takes less time than handing it to another thread.
bool is_quick_to_write(const Answers::Gathering& all, AnswerForm form) {
  return all.text_bytes <= (form.in_frames ? 4 << 20 : 128 << 10) &&
         std::ranges::all_of(all.layers, [&](const auto& layer) {
           return layer->result.run == all.layers.front()->result.run;
         });
}

bool has_crashed_workers(const Error& error) {
  return error.problem == Problem::failed &&
         (is_killed_over_budget(error) || error.message.find(" crashed the ") != std::string::npos);
}

// Clients do not send a request again after such an error.
Error crashed_this_node(const ControlSettings& settings) {
  return {Problem::failed,
          fmt::format("The query crashed the control node {}; see that node's log, and please "
                      "report this as a bug.",
                      settings.node_name)};
}

}  // namespace

// Another thread has it to itself while it runs.
struct Queries::Preparation {
  Caller caller;
  std::function<Result<JobBody>()> parse;
  Reserve reserve;
  std::shared_ptr<const LiveRecords> names;
  std::optional<JobRecord> earlier;
  std::function<void()> step_aside;

  // As far as it has got. Without an error or a plan, it needs the job that the request names.
  std::shared_ptr<const JobBody> body;
  std::shared_ptr<const Placing> placing;
  std::shared_ptr<const QueryPlan> plan;
  Result<> outcome;
  Trace trace;

  Result<> run(Placer& placer, uint64_t tiny_cells, uint64_t task_bytes) {
    if (!body) {
      TRY_ASSIGN(JobBody parsed, std::exchange(parse, nullptr)());
      body = std::make_shared<const JobBody>(std::move(parsed));
    }
    if (!body->geojson && !earlier && job_with_regions(body->request)) return {};
    TRY_ASSIGN(Placing found,
               placing_for({*names, caller}, body->request, body->geojson, std::move(earlier)));
    TRY(check_is_a_query(found.resolved.job));
    found.shapes = body->shapes;
    // Many regions take much computing too, once they are read.
    const Job& job = found.resolved.job;
    if (picks_regions(job) && names_picked_by(job).size() <= pages_at_once)
      found.before_reading = step_aside;
    placing = std::make_shared<const Placing>(std::move(found));
    TRY_ASSIGN(const auto placed, placer.place(*placing, reserve));
    TRY(check_still_wanted());
    TRY(check_polygons_fit_a_task(placed, task_bytes));
    TRY_ASSIGN(QueryPlan made,
               plan_query(caller.user, placing, placed, tiny_cells, in_steps(reserve)));
    plan = std::make_shared<const QueryPlan>(std::move(made));
    return {};
  }
};

struct Queries::Asked : Query {
  uint64_t number = 0;
  Instant came;
  Reply<std::string> reply;
  int tries = 0;
  std::shared_ptr<const JobBody> body;
  bool has_read_ledger = false;
  Duration waited_for_workers{};
  Explanation explanation;                          // Of what came before the gathering.
  std::optional<Result<std::string>> early_answer;  // It waits for that read.

  // Of the present try.
  std::shared_ptr<const LiveRecords> names;  // Null once the try is known to be in vain.
  std::shared_ptr<void> place_while_preparing;
  std::shared_ptr<Preparation> preparation;
  std::shared_ptr<Pulse> while_wanted;  // Dropping it calls off that preparation, and its sandbox.
  std::shared_ptr<const Placing> placing;
  Instant begun;
  Instant planned;
  bool awaits_workers = false;
  std::shared_ptr<Answers::Gathering> gathering;

  [[nodiscard]] QueryQueue::Asker asker() const { return {caller.user, visitor}; }

  [[nodiscard]] std::string user_at_gates() const { return Gate::visitor_of(caller.user, visitor); }

  // The same whenever its account sends it again.
  [[nodiscard]] std::string name() const {
    return fmt::format("query-of-{}-{:016x}", caller.user, body_checksum);
  }
};

std::shared_ptr<Queries::Asked> Queries::find(uint64_t number) const {
  const auto found = unanswered_.find(number);
  return found == unanswered_.end() ? nullptr : found->second;
}

template <class Then>
auto Queries::for_this_try(const Asked& asked, const Then& then) {
  return [this, number = asked.number, tries = asked.tries, then](auto&&... values) {
    const auto same = find(number);
    if (same && same->tries == tries) then(*same, std::forward<decltype(values)>(values)...);
  };
}

Queries::Queries(Context& context, Jobs& jobs, std::shared_ptr<Placer> placer)
    : context_(context),
      jobs_(jobs),
      placer_(std::move(placer)),
      wait_to_prepare_(1s, 40ms),
      wait_for_loop_(wait_to_prepare_) {
  context.runner.on_ban = [this](const std::string& name, const Error& error) {
    std::erase_if(banned_,
                  [&](const auto& each) { return each.second.until <= context_.loop.now(); });
    if (banned_.size() < most_bans_of_others)
      refuse_for_a_while(name, {Problem::failed, error.message});
  };
  if (const auto& crash = context.surroundings.last_crash) {
    ban(crash->job_id, crashed_this_node(context.settings));
  }
}

std::function<void()> Queries::ask(Query query, Reply<std::string> reply) {
  const uint64_t number = ++asked_so_far_;
  const auto asked = std::make_shared<Asked>(
      Asked{std::move(query), number, context_.loop.now(), std::move(reply)});
  if (const Result<> welcome = check_is_welcome(*asked); !welcome) {
    end(*asked, fail(welcome.error()));
    return [] {};
  }
  unanswered_[number] = asked;
  sweep_later();
  context_.ledger.catch_up([this, number](const Result<>& read) {
    if (const auto same = find(number)) on_ledger_read(*same, read);
  });
  if (find(number)) begin(*asked);
  return [this, number] { std::ignore = unanswered_.extract(number); };
}

Result<> Queries::check_is_welcome(const Asked& asked) {
  const auto ban = banned_.empty() ? banned_.end() : banned_.find(asked.name());
  if (ban != banned_.end() && asked.came < ban->second.until) return fail(ban->second.error);
  // One asker's backlog must not shorten the limit for those who have none.
  const Duration behind = preparing_.wait_of(asked.caller.user, asked.visitor, asked.came);
  WaitLimit& limit = behind > Duration() ? wait_to_prepare_ : wait_for_loop_;
  if (unanswered_.size() >= fewest_for_an_overload &&
      limit.refuses(asked.waited + behind, asked.came)) {
    return fail(Problem::overloaded, "This node is reading as many queries as it can; try again.");
  }
  return answers_.check_room(asked.asker());
}

// Names seldom change, so what has been done with the node's present ones is nearly always right.
void Queries::on_ledger_read(Asked& asked, const Result<>& read) {
  asked.has_read_ledger = true;
  asked.explanation.add_own_step("ledger", asked.came, context_.loop.now());
  const auto token =
      read.and_then([&] { return find_token(context_.live(), asked.caller.token_hash); });
  if (!token) return end(asked, fail(token.error()));
  auto answer = std::exchange(asked.early_answer, std::nullopt);
  if (asked.names != context_.live().names()) {
    asked.names.reset();
    if (!asked.preparation) begin(asked);
  } else if (answer) {
    end(asked, std::move(*answer));
  }
}

// A query that waits for the store leaves its place to those that need not (journal/far-picks.md).
std::function<void()> Queries::way_to_step_aside(const Asked& asked, const Gate::Place& place) {
  const auto stop_counting =
      for_this_try(asked, [](Asked& same) { same.place_while_preparing.reset(); });
  return [=, this, &loop = context_.loop, user = asked.user_at_gates()] {
    loop.after({}, [=, this] {
      if (reading_gate_.adopt(user, place)) stop_counting();
    });
  };
}

void Queries::begin(Asked& asked, std::optional<JobRecord> earlier) {
  ++asked.tries;
  asked.awaits_workers = false;
  asked.begun = context_.loop.now();
  asked.names = context_.live().names();
  asked.place_while_preparing =
      preparing_.add(asked.caller.user, asked.visitor, context_.loop.now());
  const auto place = std::make_shared<Gate*>(&gate_);
  asked.preparation = std::make_shared<Preparation>(
      Preparation{asked.caller, std::exchange(asked.parse, nullptr), asked.reserve, asked.names,
                  std::move(earlier), way_to_step_aside(asked, place), asked.body});
  const auto pulse = std::make_shared<Pulse>();
  asked.while_wanted = {pulse.get(), [pulse](Pulse* same) { same->call_off(); }};
  // A query that is called off must not keep its body in the gate's queue.
  const auto prepare = [wanted = std::weak_ptr(asked.preparation), placer = placer_, pulse,
                        node = context_.settings.node_name, traceparent = asked.traceparent,
                        tiny_cells = context_.settings.tiny_job_cells,
                        task_bytes = context_.settings.memory.task_bytes] {
    const Pulse::Scope watched(pulse.get());
    if (const auto still = wanted.lock()) {
      Tracing tracing(node, traceparent);
      still->outcome = still->run(*placer, tiny_cells, task_bytes);
      still->trace = std::move(tracing.trace);
    }
    return Result<>();
  };
  gate_.offload(asked.user_at_gates(), for_job(asked.name(), prepare),
                for_this_try(asked,
                             [this](Asked& same, const Result<>& returned) {
                               returned ? on_prepared(same) : end(same, fail(returned.error()));
                             }),
                place);
}

void Queries::on_prepared(Asked& asked) {
  const auto done = std::exchange(asked.preparation, nullptr);
  asked.place_while_preparing.reset();
  asked.explanation.add_own_step("plan", asked.begun, context_.loop.now());
  asked.explanation.add(done->trace);
  asked.body = done->body;
  asked.placing = done->placing;
  if (!asked.body) return end(asked, fail(done->outcome.error()));
  if (!asked.names) return begin(asked);
  if (!done->outcome) {
    const Error& error = done->outcome.error();
    return asked.placing ? fail_or_begin_again(asked, error) : conclude(asked, fail(error));
  }
  if (!done->plan) {
    if (!asked.has_read_ledger) return asked.names.reset();  // This node may not know the job yet.
    return jobs_.status(asked.caller, job_with_regions(asked.body->request).value_or(""),
                        for_this_try(asked, [this](Asked& same, const Result<JobStatus>& found) {
                          found ? begin(same, found->job) : end(same, fail(found.error()));
                        }));
  }
  const auto gathering = std::make_shared<Answers::Gathering>(Answers::Gathering{
      done->plan, asked.asker(), asked.reserve,
      for_this_try(asked, [this](Asked& same, const Result<>& gathered) {
        gathered ? write_answer(same) : fail_or_begin_again(same, gathered.error());
      })});
  if (const auto earlier = asked.gathering; earlier && earlier->can_stand_in_for(*gathering)) {
    earlier->reply = gathering->reply;
    return Answers::reply_if_over(*earlier);
  }
  asked.planned = context_.loop.now();
  gathering->traceparent = asked.traceparent;
  asked.gathering = gathering;
  answers_.gather(gathering);
}

void Queries::write_answer(Asked& asked) {
  Answers::Gathering& all = *asked.gathering;
  all.run["seconds"] = Seconds(context_.loop.now() - asked.came).count();
  context_.meters.queries.layers += all.layers.size();
  context_.meters.queries.reused_layers += all.run["reused_layers"].get<uint64_t>();
  if (!asked.caller.is_admin()) {
    hide_use_of_caches(all.run, asked.body->request);
    all.run.erase("tasks");  // They are fewer once any account has had the landmarks found.
  }
  if (asked.body->explains) all.run.update(explain(asked, asked.caller.is_admin()));
  if (const auto inputs = asked.placing->inputs(); !inputs.empty()) all.run["inputs"] = inputs;
  const Resolved& resolved = asked.placing->resolved;
  const AnswerForm form{resolved.has_layers,
                        asked.accepts_zstd && is_mostly_compressed(all.layers)};
  std::vector<LayerName> names;
  names.reserve(resolved.maps.size());
  for (const auto& map : resolved.maps)
    names.push_back(
        {name_of_layer(resolved.request, names.size(), map.record.name), map.record.version});
  if (is_quick_to_write(all, form))
    return conclude(asked, answer_of(names, all.layers, all.run, form));
  gate_.offload(
      asked.user_at_gates(),
      for_job(asked.name(), [names, form, layers = all.layers,
                             run = all.run] { return answer_of(names, layers, run, form); }),
      for_this_try(asked, [this](Asked& same, Result<std::string> answer) {
        conclude(same, std::move(answer));
      }));
}

Json Queries::explain(const Asked& asked, bool in_full) const {
  Explanation whole = asked.explanation;
  if (asked.gathering) whole += asked.gathering->explanation;
  const auto age = ceil<std::chrono::milliseconds>(context_.loop.now() - asked.came);
  const Explanation::Start start{asked.came, context_.surroundings.wall_clock_ms() - age.count()};
  Json routes = Json::array();
  for (size_t map = 0; asked.placing && map < asked.placing->resolved.maps.size(); ++map)
    routes.push_back(whole.route_of(asked.placing->resolved.maps[map].record.folder));
  return {{"query_id", asked.id}, {"routes", routes}, {"timeline", whole.timeline(start, in_full)}};
}

void Queries::log_if_slow(const Asked& asked, const Result<std::string>& answer) {
  const Instant now = context_.loop.now();
  const bool is_large = asked.gathering && !asked.gathering->plan->is_small;
  if (now - asked.came < (is_large ? large_is_slow_after : small_is_slow_after) ||
      now < next_slow_one_is_logged_)
    return;
  next_slow_one_is_logged_ = now + log_a_slow_one_every;
  const Json facts = explain(asked, /*in_full=*/true);
  const auto routes = facts["routes"].get<std::set<std::string>>();
  spdlog::info("The slow query {}{} of {} {} after {:.3f} s. Routes: {}. Timeline: {}.", asked.id,
               asked.traceparent.empty() ? "" : " (traceparent " + asked.traceparent + ")",
               asked.caller.user, answer ? "was answered" : "failed",
               Seconds(now - asked.came).count(), fmt::join(routes, ", "),
               timeline_on_one_line(facts["timeline"]));
}

// A purge can remove a map before this node has heard that it was deleted.
void Queries::fail_or_begin_again(Asked& asked, const Error& error) {
  asked.gathering.reset();
  if (has_crashed_workers(error)) return ban(asked.name(), error);
  asked.awaits_workers =
      error.message == no_workers_for_a_query().value().message && may_wait_for_workers(asked);
  if (asked.awaits_workers) return;
  if (error.problem == Problem::overloaded) return end(asked, fail(error));
  if (error.problem == Problem::bad_input) return conclude(asked, fail(error));
  context_.ledger.catch_up(for_this_try(asked, [this, error](Asked& same,
                                                             const Result<>& caught_up) {
    if (!caught_up) return end(same, fail(caught_up.error()));
    if (same.placing->is_current(context_.live())) return end(same, fail(error));
    if (same.tries < most_tries) return begin(same);
    end(same, fail(Problem::unavailable, "The maps keep changing while they are read; try again."));
  }));
}

bool Queries::may_wait_for_workers(const Asked& asked) const {
  return context_.loop.now() - asked.came <
         std::min(context_.settings.query_wait_for_workers, longest_wait_for_workers);
}

size_t Queries::count_awaiting_workers() const {
  return std::ranges::count_if(unanswered_,
                               [](const auto& each) { return each.second->awaits_workers; });
}

// A portal that sends the query again and again would otherwise keep the nodes down.
void Queries::ban(const std::string& name, const Error& error) {
  if (name.starts_with("query-of-")) context_.runner.share_ban(name, error);
  refuse_for_a_while(name, error);
}

void Queries::refuse_for_a_while(const std::string& name, const Error& error) {
  const Instant now = context_.loop.now();
  std::erase_if(banned_, [&](const auto& each) { return each.second.until <= now; });
  banned_[name] = {now + length_of_ban, error};
  for (const auto& [number, asked] : std::map(unanswered_)) {
    if (asked->name() == name) end(*asked, fail(error));
  }
}

void Queries::sweep_later() {
  if (unanswered_.empty() || std::exchange(is_sweep_due_, true)) return;
  context_.loop.after(sweep_every, [this] {
    is_sweep_due_ = false;
    if (const auto name = context_.surroundings.job_that_crashed()) {
      ban(*name, crashed_this_node(context_.settings));
    }
    std::vector<std::shared_ptr<Asked>> slow;
    for (const auto& [number, asked] : unanswered_) {
      if (asked->awaits_workers || context_.loop.now() - asked->came >= may_be_stuck_after)
        slow.push_back(asked);
    }
    for (const auto& asked : slow) {
      if (const auto gathering = asked->gathering) answers_.pass_long_pieces(gathering);
      if (find(asked->number)) end_if_late(*asked);
    }
    sweep_later();
  });
}

void Queries::end_if_late(Asked& asked) {
  const bool is_gathering = asked.gathering && asked.gathering->reply;
  if (is_gathering && context_.runner.cores() == 0 && may_wait_for_workers(asked))
    return fail_or_begin_again(asked, no_workers_for_a_query().value());
  if (asked.awaits_workers) {
    asked.waited_for_workers = context_.loop.now() - asked.came;
    if (context_.runner.cores() > 0) return begin(asked);
    return may_wait_for_workers(asked) ? void() : end(asked, no_workers_for_a_query());
  }
  const Answers::Gathering* const gathering = asked.gathering.get();
  const Duration age = context_.loop.now() - asked.came;
  const Duration deadline =
      gathering && gathering->plan->is_small ? deadline_of_small : deadline_of_large;
  if (gathering && context_.loop.now() - asked.planned > deadline / 4 &&
      Answers::is_queued(*gathering)) {
    return end(asked, too_much_waiting());
  }
  const std::string reason = gathering ? answers_.set_aside_if_stuck(*gathering) : "";
  if (age < std::min(deadline + asked.waited_for_workers, deadline_of_large)) return;
  end(asked, fail(Problem::unavailable,
                  "The query was not done within {} s; try again, or submit it as a job.{}{}",
                  deadline / 1s, reason.empty() ? "" : " ", reason));
}

void Queries::conclude(Asked& asked, Result<std::string> answer) {
  if (asked.has_read_ledger) return end(asked, std::move(answer));
  asked.early_answer = std::move(answer);
}

// Requires: the caller keeps `asked` alive.
void Queries::end(Asked& asked, Result<std::string> answer) {
  log_if_slow(asked, answer);
  asked.gathering.reset();
  unanswered_.erase(asked.number);
  if (const auto token = find_token(context_.live(), asked.caller.token_hash); !token) {
    answer = fail(token.error());
  }
  if (answer) context_.usage.count(asked.caller.user, {.queries = 1});
  context_.meters.queries.count(answer ? nullptr : &answer.error(),
                                Seconds(context_.loop.now() - asked.came).count());
  asked.reply(std::move(answer));
}

}  // namespace patchcensus
