#include "sim/clients.h"

#include "control/garbage/trash.h"
#include "control/maps.h"
#include "control/proof/confirming.h"
#include "control/store_layout.h"
#include "packed/write_map.h"
#include "store/promised.h"

namespace patchcensus::sim {
namespace {

bool is_passing(const Error& error) {
  return error.problem == Problem::unavailable || error.problem == Problem::overloaded;
}

}  // namespace

struct Clients::Errand {
  Question question;
  bool identify_quickly = false;
  uint32_t tries = 0;
  bool is_over = false;
};

void Clients::pursue(Question question, bool identify_quickly) {
  ++open_errands_;
  ask(std::make_shared<Errand>(Errand{std::move(question), identify_quickly}));
}

void Clients::ask(const std::shared_ptr<Errand>& errand) {
  const auto again = [this, errand, tries = ++errand->tries] {
    if (!errand->is_over && errand->tries == tries) ask(errand);
  };
  ControlNode& node = *fleet_.controls[dice_.below(fleet_.controls.size())];
  // Keeping a damaged member's answers from clients is the business of src/ledger.
  const bool is_damaged = node.ledger.damage.kind != LedgerDamage::Kind::none;
  if (!node.process.is_alive() || is_damaged) return world_.after(dice_.up_to(100ms), again);
  world_.after(dice_.any_scale(2s) + errand->tries * 20ms, again);

  ++node.unanswered_calls;
  const auto close = [this, errand, &node](bool is_over) {
    --node.unanswered_calls;
    if (is_over && !std::exchange(errand->is_over, true)) --open_errands_;
  };
  const auto identified = [=, this, &node, asked = judge_.ends()](const Result<Caller>& caller) {
    if (caller) return errand->question({node.control, *caller, asked, close});
    world_.require(is_passing(caller.error()), "no token is lost", "{}", caller.error().message);
    close(false);
  };
  node.process.after(dice_.up_to(1ms), [errand, &node, identified] {
    Tokens& tokens = node.control.tokens;
    const std::string& secret = node.control.context.settings.first_admin_token;
    errand->identify_quickly ? tokens.identify_quickly(secret, identified)
                             : tokens.identify(secret, identified);
  });
}

void Clients::plan_errands() {
  for (uint32_t left = fleet_.scenario.errands; left > 0; --left) {
    ++open_errands_;
    world_.after(dice_.any_scale(fleet_.scenario.storm), [this] {
      --open_errands_;
      run_errand();
    });
  }
  for (uint32_t left = dice_.below(4); left > 0; --left) {
    ++open_errands_;
    world_.after(dice_.any_scale(fleet_.scenario.storm), [this] {
      --open_errands_;
      query();
    });
  }
}

void Clients::submit_plain_census() {
  const uint64_t number = ++requests_;
  const Json body = {{"raster", map_name},
                     {"max_classes", number},
                     {"connectivity", dice_.one_of({4, 8})},
                     {"patches", false}};
  submit(judge_.enter({number, body}));
}

void Clients::run_errand() {
  if (fleet_.scenario.twist.is_burst && dice_.chance(0.7)) return submit_plain_census();
  if (fleet_.scenario.twist.has_indexes && dice_.chance(0.4)) ask_for_indexes();
  if (dice_.chance(0.15)) return import_map();
  if (dice_.chance(0.05)) return delete_the_map();
  if (dice_.chance(0.05)) return delete_and_restore_the_map();
  if (dice_.chance(0.04)) return import_while_the_name_comes_and_goes();
  if (dice_.chance(0.05)) return list_jobs();
  Request& request = judge_.enter(draw_census(++requests_, fleet_.scenario.map, dice_));
  if (fleet_.scenario.has_poison && dice_.chance(0.4)) {
    request.poison = dice_.one_of({Poison::crashes, Poison::kills_silently,
                                   Poison::exhausts_workers, Poison::exhausts_drivers});
    if (dice_.chance(0.5)) {
      request.poison =
          dice_.one_of({Poison::kills_drivers_silently, Poison::is_never_stored,
                        Poison::meets_dying_workers, Poison::meets_dying_drivers,
                        Poison::meets_stopping_drivers, Poison::meets_pausing_workers});
    }
    request.body["patches"] = true;
  }
  if (request.body["patches"] == false && !request.body.contains("labels") && dice_.chance(0.3)) {
    request.body["raster"] = Json::array({map_name});
  }
  submit(request);
}

void Clients::import_while_the_name_comes_and_goes() {
  delete_and_restore_the_map();
  const auto soon = [this](const std::function<void()>& errand) {
    ++open_errands_;
    world_.after(dice_.any_scale(2s), [this, errand] {
      --open_errands_;
      errand();
    });
  };
  for (int each = 0; each < 2; ++each) {
    soon([this] { import_map(/*needs_a_free_name=*/true); });
    soon([this] { delete_the_map(); });
  }
}

void Clients::import_map(bool needs_a_free_name) {
  Request& request = judge_.enter(draw_import(++requests_, fleet_.scenario.map, dice_));
  if (needs_a_free_name) request.body["if_revision"] = 0;
  if (request.body.contains("synth")) return submit(request);
  pursue([this, &request](const Try& call) {
    begin_upload(
        call.control.context, call.caller, [=, this, &request](const Result<std::string>& id) {
          if (id && !request.body.contains("upload")) {
            request.body["upload"] = *id;
            write_packed_map(*request.source, {fleet_.objects, upload_folder(*id)}, 1).value();
            submit(request);
          }
          call.close(id.has_value());
        });
  });
}

void Clients::submit(Request& request) {
  const auto tries = std::make_shared<uint32_t>();
  const auto question = [=, this, &request](const Try& call) {
    if (request.is_refused_for_good) return call.close(true);
    ++*tries;
    if (request.body.contains("if_revision") && !request.body.contains("free_since"))
      request.body["free_since"] = call.control.context.ledger.revision();
    Caller caller = call.caller;  // The analysts share the admin's token.
    if (!request.source)
      caller.user = fmt::format("user-{}", request.number % fleet_.scenario.users);
    const Submission submission{caller, std::to_string(request.number), request.source != nullptr,
                                request.body};
    const auto hear_back = [=, this, &request](const Result<JobStatus>& status) {
      on_submitted(request, status, *tries == 1);
      call.close(status || !is_passing(status.error()));
    };
    request.geojson ? call.control.region_admission.submit(
                          submission, std::make_shared<std::string>(*request.geojson), hear_back)
                    : call.control.admission.submit(submission, hear_back);
  };
  pursue(question, true);
}

// A refusal speaks only for its own try: another of the same request may be on its way.
void Clients::on_submitted(Request& request, const Result<JobStatus>& status, bool is_only_try) {
  if (!status) {
    if (is_passing(status.error())) return;
    world_.note("refusals", status.error().message);
    request.is_refused_for_good = is_only_try;
    return world_.require(!is_only_try || request.job_id.empty(), "a refusal is final",
                          "job {} was refused: {}", request.job_id, status.error().message);
  }
  judge_.on_acknowledged(request, status->job.id);
  if (!world_.broken_promise().empty() || std::exchange(request.is_acknowledged, true)) return;
  follow(request.job_id);
  if (dice_.chance(0.15)) {
    world_.after(dice_.any_scale(1s), [this, id = request.job_id] { cancel(id); });
  }
}

// Whether the job has ended.
bool Clients::hear(const Result<JobStatus>& status, uint64_t asked) {
  if (status) judge_.on_told(status->job, asked);
  if (!status) {
    world_.require(is_passing(status.error()), "no job is lost", "{}", status.error().message);
  }
  return status && status->job.state != JobState::pending;
}

void Clients::follow(const std::string& job_id) {
  pursue([=, this](const Try& call) {
    call.control.jobs.wait(call.caller, job_id, dice_.one_of({0ms, 100ms, 1000ms}),
                           [=, this](const auto& status) { call.close(hear(status, call.asked)); });
  });
}

void Clients::cancel(const std::string& job_id) {
  judge_.on_cancel_sent(job_id);
  pursue([=, this](const Try& call) {
    call.control.jobs.cancel(call.caller, job_id, [=, this](const auto& status) {
      call.close(hear(status, call.asked));
    });
  });
}

// Nothing was promised to a query, so its client gives up after a few refusals. Some hang up.
void Clients::query() {
  const Request& request = judge_.enter(draw_query(++requests_, fleet_.scenario.map, dice_));
  const auto refusals = std::make_shared<uint32_t>();
  const auto question = [=, this, &request](const Try& call) {
    Query asked{call.caller, fmt::format("visitor-{}", dice_.below(2)),
                [&request] { return JobBody{request.body, request.geojson}; }};
    const auto is_open = std::make_shared<bool>(true);
    const auto call_off = call.control.queries.ask(
        std::move(asked),
        [=, this, &request, began = judge_.namings()](const Result<std::string>& answer) {
          world_.require(std::exchange(*is_open, false), "every call is answered",
                         "a query got a second reply");
          const auto end = [=, this, &request](const Result<std::string>& told) {
            judge_.on_query_ended(request, told, began);
            call.close(told || !is_passing(told.error()) || ++*refusals >= 3);
          };
          const std::string missing = answer ? "" : missing_object_of(answer.error());
          if (missing.empty()) return end(answer);
          // As api/confirmed_exchange.h does.
          prove_missing(
              call.control.context, {call.caller.user, {missing}},
              [=](const Result<>& proven) { end(proven ? answer : fail(proven.error())); });
        });
    if (!dice_.chance(0.1)) return;
    call.control.context.loop.after(dice_.any_scale(200ms), [=, this] {
      if (!std::exchange(*is_open, false)) return;
      world_.note("queries called off");
      call_off();
      call.close(true);
    });
  };
  pursue(question, true);
}

// A new legend has the tables built again. Or else a worker seems to have found them faulty.
void Clients::ask_for_indexes() {
  const uint64_t number = ++requests_;
  pursue([this, number, is_faulty = dice_.chance(0.3)](const Try& call) {
    const Context& context = call.control.context;
    if (const auto* map = find_in(context.live().maps, map_name); map && is_faulty) {
      for (const ListedIndex& index : map->record.indexing.listed)
        context.runner.on_bad_derived(index.folder);
      return call.close(true);
    }
    Submission submission{call.caller,
                          std::to_string(number),
                          false,
                          {{"raster", map_name}, {"reclass", {{"10", number}}}}};
    submission.is_for_indexes = true;
    call.control.admission.submit(submission, [=, this](const Result<JobStatus>& status) {
      if (status) follow(status->job.id);
      call.close(status || !is_passing(status.error()));
    });
  });
}

void Clients::list_jobs() {
  pursue([this](const Try& call) {
    call.control.jobs.list(call.caller, {}, [=, this](const Result<JobPage>& page) {
      if (!page) return call.close(hear(fail(page.error()), call.asked));
      for (const JobStatus& status : page->jobs) hear(status, call.asked);
      call.close(true);
    });
  });
}

void Clients::delete_the_map() {
  const std::string key = fmt::format("delete {}", ++requests_);
  pursue([key](const Try& call) {
    delete_map(call.control.context, {call.caller, key}, map_name,
               [=](const Result<Revision>& /*gone*/) { call.close(true); });
  });
}

// The restore races with the end of the map's time in the trash.
void Clients::delete_and_restore_the_map() {
  delete_the_map();
  ++open_errands_;
  world_.after(dice_.up_to(fleet_.scenario.control.trash_expiry + 1s), [this] {
    --open_errands_;
    pursue([](const Try& call) {
      const Table<TrashRecord>& trash = call.control.context.live().trash;
      if (trash.empty()) return call.close(true);
      restore_from_trash(call.control.context, {call.caller}, trash.begin()->first, "",
                         [=](const Result<>& /*restored*/) { call.close(true); });
    });
  });
}

}  // namespace patchcensus::sim
