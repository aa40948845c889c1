#include "cluster/lead.h"

#include <spdlog/spdlog.h>
#include <numeric>

#include "analyses/even_shards.h"
#include "analyses/regions/region_attachments.h"
#include "analyses/whole_query.h"
#include "base/working_for.h"
#include "cluster/death_note.h"
#include "exec/within_memory.h"

namespace patchcensus {
namespace {

using Seconds = std::chrono::duration<double>;

// A small query's later pass may follow a river across the map. That is large work.
constexpr uint64_t most_cells_of_urgent_pass = 40 * pack_side * pack_side;

// An address is a name, a dash and something random.
std::string name_in(const std::string& address) {
  return address.substr(0, address.rfind('-'));
}

Result<std::map<size_t, std::string>> answers_of_idle_parts(const Workload& workload,
                                                            const std::vector<Part>& parts,
                                                            const Rect& bounds) {
  std::map<size_t, std::string> answers;
  for (size_t part = 0; part < parts.size(); ++part) {
    if (!parts[part].is_idle) continue;
    LeafWatch unwatched;
    TRY_ASSIGN(Product product,
               workload.run_leaf(intersect(parts[part].branch.rect, bounds), unwatched));
    answers[part] = std::move(product.bytes);
  }
  return answers;
}

// Such a root shows only one part, and loses all its work with its worker. So it must be short, and
// must need nothing but its request. The worker cuts it just as we would have.
bool is_better_led_by_a_worker(const Order& order, const WorkArea& work_area,
                               const std::vector<Part>& parts) {
  const auto is_task = [](const Part& part) { return part.branch.is_leaf() && !part.is_idle; };
  return order.form == OrderForm::job && order.kind == census_kind && order.regions_key.empty() &&
         order.carried.empty() && work_area.weight == 1 &&
         order.request.size() <= timing::small_body_bytes &&
         parts.size() >= timing::leaves_worth_another_lead && std::ranges::all_of(parts, is_task);
}

}  // namespace

Lead::Lead(Runtime& runtime, Lane lane, uint64_t id, Order order, PlanSettings plan,
           std::optional<Branch> branch, Done done)
    : runtime_(runtime),
      lane_(lane),
      id_(id),
      order_(std::move(order)),
      plan_(std::move(plan)),
      branch_(branch),
      done_(std::move(done)),
      meter_(std::make_shared<MemoryMeter>()) {
  answers_meter_.limit_bytes = meter_->limit_bytes = runtime.workloads.task_memory_bytes();
}

// Runs a step that decodes so many bytes of answers, when it is its turn. `then` is not called if
// the lead has been called off meanwhile.
//
// A root waits for no memory while it holds some. It ends, and its driver starts it again later.
template <class Work, class Then>
void Lead::compute(uint64_t answer_bytes, const Work& work, const Then& then) {
  const auto metered_work = [meter = meter_, work, is_import = order_.map_folders.empty()] {
    const MeteredMemory metered_memory(*meter);
    const NoMemoryCeiling for_gdal(is_import);
    return unless_refused_memory(work);
  };
  const auto on_end = [this, then](auto got) {
    step_.reset();
    if (!branch_ && !got && is_short_of_room(got.error())) return finish(short_of_room());
    meter_->part.set(meter_->held_bytes);
    then(std::move(got));
  };
  waits_to_merge_ = true;
  runtime_.merges.enter(answer_bytes, [=, this, self = weak_from_this()](const auto& leave) {
    const auto alive = self.lock();
    if (!alive || !done_) return leave();
    waits_to_merge_ = false;
    if (!branch_ && runtime_.merges.is_large(answer_bytes) && are_tasks_past_their_limit() &&
        !meter_->goes_first) {
      finish(short_of_room());
      return leave();
    }
    const auto end = [self, on_end, leave](auto got) {
      if (const auto lead = self.lock()) on_end(std::move(got));
      leave();
    };
    step_ = HangWatch::while_wanted(
        runtime_.steps.offload(order_.user, for_job(order_.job_id, metered_work), end, leave));
  });
}

// Runs a blocking step of the lead's own until it succeeds. The root waits out an
// outage. Any other lead soon gives its branch back, as another worker may fare better.
template <class Work, class Then>
void Lead::persist(uint64_t answer_bytes, const Work& work, const Then& then, uint32_t tries,
                   const FailureCount& failures) {
  compute(answer_bytes, work, [=, this](auto got) {
    own_wait_ = got || is_short_of_room(got.error()) ? "" : got.error().message;
    stuck_since_ = got ? std::nullopt : std::optional(stuck_since_.value_or(runtime_.loop.now()));
    if (got) return then(std::move(*got));
    FailureCount more = failures;
    if (branch_ ? tries >= failures_to_give_up : more.add(got.error()))
      return finish(fail(got.error()));
    runtime_.loop.after(timing::own_retry_after, [=, this, self = weak_from_this()] {
      if (!self.expired()) persist(answer_bytes, work, then, tries + 1, more);
    });
  });
}

// A control node gives all of a query's piece to one worker, and so need not even open its map.
// Copying a few polygons takes less time than handing them to another thread.
bool Lead::hand_over_query() {
  constexpr size_t most_bytes_on_the_loop = 256 << 10;
  const auto part = order_.form == OrderForm::whole_query
                        ? leaf_at(order_.map_rect, order_.place, plan_)
                        : Part{{order_.map_rect, 0, all_leaves}};
  if (!part) return false;
  Layout layout{.bounds = order_.map_rect,
                .parts = {*part},
                .needs_cache = runtime_.workloads.store().is_remote(),
                .passes_on = true};
  layout.parts[0].branch.rect = order_.map_rect;
  const auto attach = [layout, regions = order_.regions]() -> Result<Layout> {
    Layout whole = layout;
    whole.attachments = {regions ? attach_whole_set(*regions) : ""};
    return whole;
  };
  if (order_.regions && order_.regions->memory_bytes() > most_bytes_on_the_loop) {
    persist(/*answer_bytes=*/0, attach, [this](Layout whole) { publish_parts(std::move(whole)); });
  } else {
    publish_parts(attach().value());
  }
  return true;
}

void Lead::start(std::shared_ptr<const TaskScope> scope) {
  if (!branch_ && order_.form != OrderForm::job && !order_.map_rect.empty() && hand_over_query())
    return;
  if (branch_)
    scope_ = scope ? std::move(scope) : std::make_shared<const TaskScope>(TaskScope{branch_->rect});
  persist(/*answer_bytes=*/0,
          [&workloads = runtime_.workloads, order = order_, plan = plan_, branch = branch_,
           scope = scope_, node = std::string(name_in(runtime_.address))]() -> Result<Layout> {
            std::optional<Tracing> tracing;  // Stored tables are read in this step.
            if (order.form != OrderForm::job) tracing.emplace(node, order.traceparent);
            Layout layout;
            const auto step = [&]() -> Result<Product> {
              TRY_ASSIGN(auto workload, workloads.open(order, plan, scope.get()));
              TRY_ASSIGN(layout, lay_out(std::move(workload), order, plan, branch));
              return Product{};
            };
            TRY_ASSIGN(Product cost, metered(step));
            layout.effort = std::move(cost.effort);
            if (tracing) layout.effort.trace = std::move(tracing->trace);
            return layout;
          },
          [this](Layout layout) { publish_parts(std::move(layout)); });
}

Result<Lead::Layout> Lead::lay_out(std::shared_ptr<const Workload> workload, const Order& order,
                                   const PlanSettings& plan, const std::optional<Branch>& branch) {
  const WorkArea work_area = workload->work_area(plan);
  const Plan cuts(work_area, plan);
  auto parts = cuts.parts_of(branch && branch->leaves != all_leaves ? *branch : cuts.root());
  if (!branch && plan.is_busy && is_better_led_by_a_worker(order, work_area, parts) &&
      workload->merge_early(parts) != nullptr)
    parts = {{cuts.root()}};
  TRY(workload->prepare(parts));
  TRY_ASSIGN(auto attachments, workload->attachments(parts));
  attachments.resize(parts.size());
  auto early = workload->merge_early(parts);
  TRY_ASSIGN(auto idle, answers_of_idle_parts(*workload, parts, work_area.bounds));
  return Layout{std::move(workload),    work_area.bounds,      std::move(parts),
                std::move(attachments), work_area.needs_cache, std::move(early),
                /*passes_on=*/false,    std::move(idle)};
}

void Lead::publish_parts(Layout layout) {
  if (const Result<> fits = meter_->check();
      !branch_ && !layout.passes_on && !fits && is_short_of_room(fits.error())) {
    return finish(short_of_room());
  }
  bytes_before_merging_ = meter_->held_bytes;
  layout_ = std::move(layout);
  if (passes_so_far && layout_.bounds.cell_count() > most_cells_of_urgent_pass)
    order_.urgent = false;
  started_ = tick_due_ = *due_ = runtime_.loop.now();
  answers_ = std::make_shared<std::vector<std::string>>(layout_.parts.size());
  for (Part& part : layout_.parts) {
    const bool is_leaf = part.branch.is_leaf();
    slots_.emplace_back(Slot::Kind{is_leaf, is_leaf && layout_.needs_cache && !order_.urgent,
                                   is_query(), is_calm(order_, plan_)},
                        checksum(order_.job_id), started_);
    records_.push_back({intersect(part.branch.rect, layout_.bounds)});
  }
  if (!branch_ && is_calm(order_, plan_)) turn = ++runtime_.calm_roots + 5 * lane_;
  choose_at_.assign(slots_.size(), started_);
  for (auto& [part, answer] : layout_.idle_answers) {
    std::ignore = slots_[part].fill("", started_);
    (*answers_)[part] = std::move(answer);
  }

  std::vector<uint32_t> costliest_first(slots_.size());
  std::iota(costliest_first.begin(), costliest_first.end(), 0);
  std::ranges::stable_sort(costliest_first, std::greater(),
                           [&](uint32_t part) { return layout_.parts[part].cost; });
  const Duration lag = runtime_.engine.lag(lane_);
  for (const uint32_t part : costliest_first) review(part, started_, lag);
  tick();
  const bool has_all = branch_ ? branch_->leaves == all_leaves : !layout_.passes_on;
  const auto step = has_all ? layout_.workload->step_beside_the_parts() : nullptr;
  if (!step) return task_count() == 0 ? merge_what_is_ready() : void();
  is_busy_meanwhile_ = true;
  // The workload is captured so that it outlives the step, should we be called off meanwhile.
  persist(/*answer_bytes=*/0,
          [workload = layout_.workload, step] { return step().map([] { return true; }); },
          [this](bool /*is_done*/) {
            is_busy_meanwhile_ = false;
            merge_what_is_ready();
          });
}

// A tick that comes late means that this process was paused, and not that its workers were silent.
void Lead::tick() {
  const Instant now = runtime_.loop.now();
  const Duration lag = runtime_.engine.lag(lane_);
  for (uint32_t part = 0; part < slots_.size(); ++part) {
    if (now - tick_due_ > timing::young_heartbeat_every)
      slots_[part].excuse_silence(now - tick_due_, now);
    review(part, now, lag);
  }
  if (!done_ || run_times_.size() == task_count() || stops_for_lack_of_room()) return;
  tick_due_ = now + timing::review_period(now - started_, lag);
  if (is_calm(order_, plan_))
    tick_due_ = std::max(tick_due_, now + timing::calm_heartbeat_every / 10);
  runtime_.loop.after(tick_due_ - now, [self = weak_from_this()] {
    if (const auto lead = self.lock()) lead->tick();
  });
}

void Lead::review(uint32_t part, Instant now, Duration lag) {
  Slot& slot = slots_[part];
  if (!done_ || slot.is_filled()) return;
  const bool is_new_attempt = slot.review(now, sibling_times_, lag);
  if (slot.hopeless()) return finish(fail(*slot.hopeless()));
  if (is_new_attempt) candidates_.erase(part);
  if (is_new_attempt || now >= choose_at_[part]) send_if_wanted(part);
}

bool Lead::on_heartbeat(const Heartbeat& heartbeat) {
  const bool wanted = done_ && heartbeat.ticket.part < slots_.size() &&
                      slots_[heartbeat.ticket.part].on_heartbeat(heartbeat, runtime_.loop.now());
  if (wanted && records_[heartbeat.ticket.part].worker.empty()) {
    records_[heartbeat.ticket.part].worker = name_in(heartbeat.worker);
    records_[heartbeat.ticket.part].start_seconds = Seconds(runtime_.loop.now() - started_).count();
  }
  if (wanted && heartbeat.lacks_body) send_body(heartbeat.worker, heartbeat.ticket);
  if (heartbeat.is_fetching) tell_of_store_wait();
  return wanted;
}

void Lead::on_report(Message& message) {
  const Instant now = runtime_.loop.now();
  if (auto* answer = std::get_if<PartAnswer>(&message)) {
    if (answer->ticket.part < slots_.size()) on_answer(*answer);
  } else if (auto* failure = std::get_if<Failure>(&message)) {
    if (order_.form != OrderForm::job && is_death_of_worker(failure->error)) {
      killed_workers_.insert(failure->worker);
      failure->is_final |= killed_workers_.size() >= deaths_to_give_up_a_query;
    }
    if (failure->ticket.part < slots_.size())
      slots_[failure->ticket.part].on_failure(*failure, now);
    tell_of_store_wait();
  } else if (const auto* back = std::get_if<HandBack>(&message)) {
    spdlog::debug("job {}: {} hands back part {}", order_.job_id, name_in(back->worker),
                  back->ticket.part);
    if (back->ticket.part < slots_.size()) slots_[back->ticket.part].on_hand_back(*back, now);
    if (back->is_busy && !is_query()) candidates_.erase(back->ticket.part);
  }
}

void Lead::on_answer(PartAnswer& answer) {
  Slot& slot = slots_[answer.ticket.part];
  if (!done_ || slot.is_filled()) return;
  answers_meter_.held_bytes += std::ssize(answer.bytes);
  if (const Result<> fits = answers_meter_.check(); !fits) return finish(fail(fits.error()));
  const Instant now = runtime_.loop.now();
  for (const std::string& other : slot.workers()) {
    if (other != answer.worker)
      runtime_.engine.send(lane_, other, encode(Decision{runtime_.address, answer.ticket}));
  }
  run_times_.push_back(slot.fill(answer.worker, now));
  if (order_.urgent || layout_.parts[answer.ticket.part].branch.is_leaf())
    runtime_.dispatcher.on_task_done(order_.urgent, run_times_.back());
  PartRecord& record = records_[answer.ticket.part];
  record.worker = name_in(answer.worker);
  record.end_seconds = Seconds(now - started_).count();
  record.tasks = answer.effort.tasks + 1;
  record.retries = answer.effort.retries + slot.retries();
  effort_ += answer.effort;
  effort_ += {.tasks = 1, .retries = slot.retries(), .largest_answer_bytes = answer.bytes.size()};
  if (is_query() && !order_.urgent) {
    likely_time_ =
        Duration(std::min<uint64_t>(effort_.cpu_microseconds / run_times_.size(), UINT32_MAX));
    *due_ = started_ + timing::gives_way_for(likely_time_);
  }
  (*answers_)[answer.ticket.part] = std::move(answer.bytes);
  if (stops_for_lack_of_room()) return;

  update_sibling_times();
  merge_what_is_ready();
}

void Lead::merge_what_is_ready() {
  if (!done_ || is_busy_meanwhile_) return;
  if (layout_.passes_on) {
    finish(Product{std::move(answers_->front()), effort_});
  } else if (layout_.early) {
    merge_arrivals();
  } else if (run_times_.size() == task_count()) {
    combine();
  }
}

// Once half the parts are done, the others are compared with them.
void Lead::update_sibling_times() {
  if (2 * run_times_.size() < task_count()) return;
  std::ranges::sort(run_times_);
  sibling_times_ = {
      .usual_run = run_times_[run_times_.size() * 3 / 4],
      .longest_gap = std::ranges::max_element(slots_, {}, &Slot::longest_gap)->longest_gap()};
}

// Answers are merged in the order of the parts, as combine() does it. Otherwise those that wait for
// a neighbour would be held decoded, and their order would decide whether the job fits in memory.
void Lead::merge_arrivals() {
  if (is_computing() || waits_to_merge_) return;
  const size_t first = parts_merged_;
  while (parts_merged_ < slots_.size() && slots_[parts_merged_].is_filled()) ++parts_merged_;
  if (parts_merged_ == first) return;
  if (first == 0) bytes_before_merging_ = meter_->held_bytes;
  const bool is_last = parts_merged_ == slots_.size();
  // The workload is captured so that it outlives the merge, should we be called off meanwhile.
  const auto work = [workload = layout_.workload, early = layout_.early, answers = answers_, first,
                     end = parts_merged_, is_last] {
    return metered([&]() -> Result<Product> {
      for (size_t part = first; part < end; ++part) TRY(early->add(part, (*answers)[part]));
      return is_last ? early->finish() : Product{};
    });
  };
  const uint64_t bytes = bytes_of_answers(parts_merged_) - bytes_of_answers(first);
  compute(bytes, work, [this, is_last](Result<Product> product) {
    if (!product && is_outage(product.error())) return give_up_early_merge();
    if (!product) return finish(std::move(product));
    effort_ += product->effort;
    if (is_last) return on_merged({std::move(product->bytes), effort_});
    // Leads that held their merges while they waited left no room for the leaves that they wait
    // for.
    const bool is_in_the_way =
        !has_room_for_more_tasks() && runtime_.merges.is_large(bytes_of_answers(parts_merged_));
    is_in_the_way ? give_up_early_merge() : merge_arrivals();
  });
}

// The answers stay, which take far less, and combine() merges them once they are all there.
void Lead::give_up_early_merge() {
  layout_.early = nullptr;
  meter_->held_bytes = bytes_before_merging_;  // No meter counts what this thread frees.
  meter_->part.set(bytes_before_merging_);
  merge_what_is_ready();
}

uint64_t Lead::bytes_of_answers(size_t end) const {
  uint64_t bytes = 0;
  for (size_t part = 0; part < end; ++part) bytes += (*answers_)[part].size();
  return bytes;
}

void Lead::combine() {
  persist(
      bytes_of_answers(slots_.size()),
      [&workloads = runtime_.workloads, order = order_, plan = plan_, scope = scope_,
       kept = layout_.workload, parts = layout_.parts, answers = answers_]() -> Result<Product> {
        TRY_ASSIGN(const auto workload, kept ? kept : workloads.open(order, plan, scope.get()));
        return metered([&] { return workload->combine(parts, *answers); });
      },
      [this](Product product) {
        product.effort += effort_;
        on_merged(std::move(product));
      });
}

void Lead::on_merged(Product product) {
  product.effort += layout_.effort;
  if (!branch_ || branch_->leaves != all_leaves) return finish(std::move(product));
  const auto merged = std::make_shared<const Product>(std::move(product));
  const auto conclude = [workload = layout_.workload, merged,
                         earlier = passes_so_far]() -> Result<std::pair<Outcome, Product>> {
    Outcome outcome = earlier ? *earlier : Outcome();
    TRY_ASSIGN(Outcome own, workload->conclude(merged->bytes));
    outcome.add(std::move(own));
    TRY_ASSIGN(std::string text, outcome.next_pass ? "" : query_answer(outcome));
    return std::pair(outcome.next_pass ? outcome : Outcome(),
                     Product{std::move(text), merged->effort});
  };
  compute(merged->bytes.size(), conclude, [this](Result<std::pair<Outcome, Product>> both) {
    if (!both) return finish(fail(both.error()));
    passes_so_far = std::make_shared<const Outcome>(std::move(both->first));
    finish(std::move(both->second));
  });
}

void Lead::finish(Result<Product> outcome) {
  if (outcome) {
    // A root lives on while its answer is concluded.
    layout_.early = nullptr;
    answers_.reset();
    meter_->part.set(bytes_before_merging_);
    answers_meter_.part.set(std::ssize(outcome->bytes));
  }
  if (const Done done = std::exchange(done_, {})) done(std::move(outcome));
}

uint64_t Lead::waiting_bytes() const {
  if (!done_ || is_computing() || run_times_.size() == task_count()) return 0;
  return std::max<int64_t>(meter_->held_bytes, 0) + answers_meter_.held_bytes;
}

bool Lead::release_polygons() {
  const bool has_polygons = layout_.workload && !order_.regions_key.empty();
  if (!has_polygons || waits_to_merge_ || waiting_bytes() == 0) return false;
  bytes_before_merging_ = 0;
  for (const std::string& each : layout_.attachments) bytes_before_merging_ += std::ssize(each);
  give_up_early_merge();
  layout_.workload = nullptr;
  return true;
}

uint64_t Lead::cells_of(size_t part) const {
  return records_[part].rect.cell_count();
}

uint64_t Lead::cells_done() const {
  uint64_t cells = 0;
  for (size_t part = 0; part < slots_.size(); ++part) {
    cells += slots_[part].is_filled() ? cells_of(part) : slots_[part].cells_done();
  }
  return cells;
}

// What the parts that are still running have stored.
uint64_t Lead::unanswered_bytes() const {
  uint64_t bytes = 0;
  for (const Slot& slot : slots_) bytes += slot.is_filled() ? 0 : slot.stored_bytes();
  return bytes;
}

bool Lead::stops_for_lack_of_room() {
  if (stored_bytes() <= order_.max_stored_bytes) return false;
  finish(no_room_for_map(order_.max_stored_bytes));
  return true;
}

uint64_t Lead::cells_in_all() const {
  uint64_t cells = 0;
  for (size_t part = 0; part < slots_.size(); ++part) cells += cells_of(part);
  return cells;
}

std::vector<PartRecord> Lead::timeline() const {
  std::vector<PartRecord> records = records_;
  for (size_t part = 0; part < slots_.size(); ++part) {
    const uint64_t cells = slots_[part].is_filled() ? cells_of(part) : slots_[part].cells_done();
    records[part].done = static_cast<double>(cells) / static_cast<double>(cells_of(part));
  }
  return records;
}

Duration Lead::longest_leaf() const {
  Duration longest{};
  for (const Slot& slot : slots_) longest = std::max(longest, slot.longest_leaf());
  return longest;
}

bool Lead::waits_only_for_store() const {
  return std::ranges::any_of(slots_, &Slot::waits_for_store) &&
         std::ranges::all_of(
             slots_, [](const Slot& slot) { return slot.is_filled() || slot.waits_for_store(); });
}

void Lead::tell_of_store_wait() const {
  if (order_.form != OrderForm::job && runtime_.on_store_wait && done_ && waits_only_for_store())
    runtime_.on_store_wait(order_.job_id);
}

std::string Lead::waiting_for() const {
  for (const Slot& slot : slots_) {
    if (std::string reason = slot.waiting_for(); !reason.empty()) return reason;
  }
  return own_wait_;
}

std::shared_ptr<Lead> Leads::start(Lane lane, const Order& order, const PlanSettings& plan,
                                   const std::optional<Branch>& branch, Lead::Done done,
                                   std::shared_ptr<const LivePools> pools,
                                   std::shared_ptr<const TaskScope> scope, bool goes_first) {
  if (next_id_ % 64 == 0)
    std::erase_if(leads_, [](const auto& entry) { return entry.second.expired(); });
  auto lead =
      std::make_shared<Lead>(runtime_, lane, next_id_, order, plan, branch, std::move(done));
  leads_[next_id_++] = lead;
  if (goes_first) lead->go_first();
  if (pools) lead->set_pools(std::move(pools));
  lead->start(std::move(scope));
  return lead;
}

// One damaged object can fail every part, so reports of it are counted across all parts and leads.
// Any answer resets the count, because the fault may then be in the reporting workers.
void Leads::count_damage(Message& message) {
  constexpr size_t most_objects = 1024;  // Each slot also counts for itself.
  if (std::holds_alternative<PartAnswer>(message) || damage_.size() > most_objects) damage_.clear();
  auto* failure = std::get_if<Failure>(&message);
  if (failure && failure->error.problem == Problem::damaged) {
    failure->is_final |= damage_[failure->error.message].add(failure->error, failure->worker);
  }
}

void Leads::deliver(Lane lane, Message& message) {
  count_damage(message);
  const auto lead_of = [&](const Ticket& ticket) {
    const auto entry = leads_.find(ticket.lead);
    return entry == leads_.end() ? nullptr : entry->second.lock();
  };
  if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) {
    const auto lead = lead_of(heartbeat->ticket);
    if (const bool wanted = lead && lead->on_heartbeat(*heartbeat); !wanted || heartbeat->asks) {
      Decision decision{runtime_.address, heartbeat->ticket, wanted};
      if (wanted) decision.pools = lead->pools_for(heartbeat->ticket.part);
      runtime_.engine.send(lane, heartbeat->worker, encode(decision));
    }
    return;
  }
  std::visit(
      [&](const auto& report) {
        if constexpr (requires { report.worker, report.ticket; }) {
          if (const auto lead = lead_of(report.ticket)) lead->on_report(message);
        }
      },
      message);
}

}  // namespace patchcensus
