#include "sim/scenario.h"

#include "packed/manifest.h"

namespace patchcensus::sim {
namespace {

// Each kind of mishap is absent from most runs, so that no kind hides what another would show.
Weather draw_weather(Dice& dice) {
  const auto odds = [&](double most) {
    return dice.chance(0.35) ? most / (1 << dice.below(5)) : 0;
  };
  return {.drop = odds(0.3),
          .duplicate = odds(0.3),
          .overtake = odds(0.3),
          .lag = odds(0.2),
          .ledger_error = odds(0.6),
          .store_error = odds(0.6),
          .sudden_death = odds(0.03)};
}

ControlSettings draw_control(Dice& dice) {
  ControlSettings control{.first_admin_token = "secret"};
  control.census_slots = control.small_census_slots = dice.one_of({1, 2, 16});
  if (dice.chance(0.1)) control.max_pending_jobs_per_user = 2;
  if (dice.chance(0.2)) control.result_expiry = 1s;
  if (dice.chance(0.2)) control.take_over_after = 100ms;  // Often wrongly, which must do no harm.
  control.collect_every = dice.one_of({250ms, 500ms});
  control.trash_expiry = dice.one_of({0ms, 0ms, 2000ms});
  if (dice.chance(0.7)) control.tiny_job_cells = 0;  // No job is then urgent.
  control.stall_limit = 3min;
  return control;
}

void draw_map(Scenario& scenario, Dice& dice) {
  scenario.map = {dice.between(1, 14), dice.between(1, 14)};
  scenario.plan.grain_side = dice.between(2, 6);
  if (dice.chance(0.15)) {  // A labelled map is cut no finer than 16 cells.
    scenario.map = {dice.between(17, 70), dice.between(1, 50)};
    scenario.plan.grain_side = dice.between(12, 17);
  }
  if (dice.chance(0.01)) {
    scenario.map = {pack_side + dice.between(1, 40), dice.between(1, 2)};
    scenario.plan.grain_side = scenario.map.cols % 2 == 0 ? 512 : 0;  // Whole packs use folds.
  }
}

}  // namespace

Scenario draw_scenario(uint64_t seed, const Twist& twist, Dice& dice) {
  Scenario scenario{.twist = twist,
                    .control_nodes = dice.one_of({1U, 2U, 3U, 3U}),
                    .workers = dice.one_of({1U, 2U, 3U, 4U, 6U, 12U}),
                    .most_cores = dice.one_of({1U, 1U, 2U, 5U, 8U}),
                    .users = dice.one_of({1U, 2U, 6U}),
                    .plan = {.pools = dice.between(1, 3), .fan_in = dice.one_of({2U, 3U, 5U, 40U})},
                    .control = draw_control(dice),
                    .work_time = dice.one_of({2ms, 20ms, 60ms, 200ms}),
                    .errands = dice.between(1, 6),
                    .has_poison = dice.chance(0.03),
                    .storm = dice.one_of({300ms, 1000ms, 2000ms, 4000ms}),
                    .storm_from_the_start = dice.chance(0.15),
                    .weather = draw_weather(dice),
                    .faults = dice.below(9)};
  draw_map(scenario, dice);
  if (dice.chance(0.25)) scenario.store_kind = ClusterStore::Kind::folder;
  if (seed % 3 == 1) scenario.plan.pools = 0;  // They then follow the number of workers.
  if (twist.is_burst) {
    scenario.errands = dice.between(8, 16);
    scenario.control.census_slots = 16;
    scenario.control.tiny_job_cells = 0;
    scenario.map = {dice.between(10, 14), dice.between(10, 14)};
    scenario.plan.grain_side = 2;
    scenario.plan.fan_in = dice.one_of({5U, 64U, 64U});
    scenario.plan.pools = dice.one_of({2U, 8U});
  }
  if (twist.has_indexes) {
    scenario.control.index_min_cells = 1;
    scenario.control.index_pause = dice.one_of({0ms, 0ms, 300ms});
    scenario.control.recheck_percent = 100;
  }
  if (seed % 2'000 == 0) {
    scenario.control_nodes = 3;
    scenario.workers = 1'000;
    scenario.most_cores = 1;
    scenario.plan = {.pools = 250, .grain_side = 2};
    scenario.map = {dice.between(80, 100), dice.between(80, 100)};
  }
  return scenario;
}

}  // namespace patchcensus::sim
