#include "control/proof/sightings.h"

#include "control/whole.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr FormatTag question_tag = "PCfnd001";
constexpr FormatTag answer_tag = "PCsee001";

constexpr Duration first_pause = 100ms;
constexpr Duration longest_pause = 1s;
constexpr Duration longest_silence = 16s;

// A repeat of the question may have crossed the answer, or that was lost.
constexpr Duration keep_answers_for = 3 * longest_pause;
constexpr size_t most_looks = 50'000;

}  // namespace

void Sightings::ask(const std::vector<std::string>& keys, bool are_stored, NodeSet first,
                    const Reply<>& reply) {
  if (settings_.nodes == 1) return reply({});
  questions_[++last_id_] = {keys, are_stored ? Seen::all : Seen::not_all, reply, loop_.now()};
  send(settings_.node, last_id_, first);
  ask_again(last_id_, first_pause);
}

void Sightings::send(Lane lane, uint64_t id, NodeSet nodes) {
  const std::vector<std::string>& keys = questions_.at(id).keys;
  Writer out = message_from(settings_, id, nodes);
  out.number(keys.size());
  for (const std::string& key : keys) out.text(key);
  engine_.send(lane, control_address, seal(question_tag, out.take()));
}

void Sightings::ask_again(uint64_t id, Duration pause) {
  loop_.after(pause, [=, this] {
    const auto open = questions_.find(id);
    if (open == questions_.end()) return;
    const Question& question = open->second;
    if (loop_.now() - question.last_heard > longest_silence) return settle(id, false);
    for (Lane lane = 0; lane < settings_.nodes; ++lane)
      send(lane, id, ~(question.agreeing | question.differing));
    ask_again(id, std::min(2 * pause, longest_pause));
  });
}

bool Sightings::take(Lane lane, std::string_view message) {
  const bool is_question = message.starts_with(question_tag);
  if (!is_question && !message.starts_with(answer_tag)) return false;
  Reader in(unseal(is_question ? question_tag : answer_tag, message).value_or(""));
  const auto [sender, id] = read_sender_and_id(settings_, in);
  if (is_question) {
    std::vector<std::string> keys(in.count());
    for (std::string& key : keys) key = in.text();
    if (in.finished()) on_question(lane, {sender, id}, keys);
  } else {
    const auto seen = static_cast<Seen>(in.number_up_to(static_cast<uint64_t>(Seen::nothing)));
    if (in.finished()) on_answer(sender, id, seen);
  }
  return true;
}

void Sightings::on_question(Lane lane, const Look& look, const std::vector<std::string>& keys) {
  if (const auto known = looks_.find(look); known != looks_.end())
    return answer(lane, look, known->second);
  if (looks_.size() >= most_looks) return answer(lane, look, Seen::nothing);
  looks_[look] = Seen::not_yet;
  const auto tell = [this, lane, look](const Result<>& stored) {
    Seen& seen = looks_[look] = Seen::all;
    if (!stored) seen = stored.error().problem == Problem::damaged ? Seen::not_all : Seen::nothing;
    answer(lane, look, seen);
    loop_.after(keep_answers_for, [this, look] { looks_.erase(look); });
  };
  gate_.offload("", [this, keys] { return check_stored(store_, keys); }, tell);
}

void Sightings::answer(Lane lane, const Look& look, Seen seen) {
  Writer out = message_from(settings_, look.second, NodeSet().set(look.first));
  out.number(static_cast<uint64_t>(seen));
  engine_.send(lane, control_address, seal(answer_tag, out.take()));
}

void Sightings::on_answer(uint32_t node, uint64_t id, Seen seen) {
  const auto open = questions_.find(id);
  if (open == questions_.end()) return;
  Question& question = open->second;
  question.last_heard = loop_.now();
  if (seen == Seen::not_yet) return;
  (seen == question.wanted ? question.agreeing : question.differing).set(node);
  const size_t majority = settings_.nodes / 2 + 1;
  if (1 + question.agreeing.count() >= majority) return settle(id, true);
  if (settings_.nodes - question.differing.count() < majority) settle(id, false);
}

void Sightings::settle(uint64_t id, bool has_majority) {
  const Question question = std::move(questions_.extract(id).mapped());
  if (has_majority) return question.reply({});
  question.reply(fail(Problem::unavailable,
                      "No majority of the control nodes agrees on whether the store has {}; check "
                      "that they run, and that each has the store itself and not a copy of it.",
                      question.keys.front()));
}

}  // namespace patchcensus
