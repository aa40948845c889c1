#include "control/proof/peers.h"

namespace patchcensus {
namespace {

constexpr FormatTag question_tag = "PCask004";
constexpr FormatTag answer_tag = "PCsaw004";

// A question can pass the one before it on another lane. Ids start at random in each process, so
// one that is a little lower than the last is from the same process, and is out of date.
bool is_overtaken(uint64_t id, uint64_t latest) {
  return id != latest && latest - id < 1'000'000;
}

Result<bool> agrees_with(Store& store, const StoreQuestion& question) {
  if (question.stamp) return has_stamp(store, *question.stamp);
  return stamps_so_far(store).map([&](uint64_t ours) { return ours <= question.stamps_so_far; });
}

Result<StoreAnswer> answer_to(Store& store, const Peers::Hooks& hooks,
                              const StoreQuestion& question) {
  StoreAnswer answer;
  TRY_ASSIGN(answer.agrees, agrees_with(store, question));
  if (answer.agrees && question.wants_place) {
    TRY_ASSIGN(answer.place, hooks.place());
  }
  return answer;
}

}  // namespace

Writer message_from(const PeerSettings& settings, uint64_t id, NodeSet to) {
  Writer out;
  out.text(settings.secret);
  out.number(to.to_ullong());
  out.number(settings.node);
  out.number(id);
  return out;
}

std::pair<uint32_t, uint64_t> read_sender_and_id(const PeerSettings& settings, Reader& in) {
  in.require(in.text() == settings.secret);
  in.require(NodeSet(in.number()).test(settings.node));
  const auto sender = static_cast<uint32_t>(in.number_up_to(settings.nodes - 1));
  in.require(sender != settings.node);
  return {sender, in.number()};
}

Result<> check_claim(const OwningLedger& ledger, uint32_t node, uint64_t claim) {
  if (!ledger.is_superseded(node, claim)) return {};
  return fail(Problem::unavailable,
              "Control node {} has been started again; if it runs on two machines, stop one.",
              node);
}

Peers::Peers(Loop& loop, Engine& engine, Store& store, OwningLedger& ledger, PeerSettings settings,
             Hooks hooks)
    : loop_(loop),
      engine_(engine),
      store_(store),
      ledger_(ledger),
      settings_(std::move(settings)),
      hooks_(std::move(hooks)) {}

void Peers::ask(const StoreQuestion& question, NodeSet nodes) {
  Writer out = message_from(settings_, question.id, nodes);
  out.text(question.stamp ? question.stamp->key() : "");
  out.number(question.stamps_so_far);
  out.number(question.wants_place ? 1 : 0);
  out.text(question.marks);
  out.number(question.generation);
  out.number(question.claim);
  send_on_all_lanes(seal(question_tag, out.take()));
}

bool Peers::take(Lane lane, std::string_view message) {
  const bool is_question = message.starts_with(question_tag);
  if (!is_question && !message.starts_with(answer_tag)) return false;
  Reader in(unseal(is_question ? question_tag : answer_tag, message).value_or(""));
  const auto [sender, id] = read_sender_and_id(settings_, in);
  if (is_question) {
    const StoreQuestion question{id,
                                 Stamp::from_key(std::string(in.text())),
                                 in.number(),
                                 in.number() == 1,
                                 std::string(in.text()),
                                 in.number(),
                                 in.number()};
    if (in.finished()) on_question(lane, sender, question);
  } else {
    const StoreAnswer answer{
        .agrees = in.number() == 1, .claim = in.number(), .place = std::string(in.text())};
    if (in.finished()) hooks_.on_answer(sender, id, answer);
  }
  return true;
}

void Peers::on_question(Lane lane, uint32_t asker, const StoreQuestion& question) {
  Asked& asked = asked_[asker];
  if (is_overtaken(question.id, asked.question.id)) return;
  if (question.id != asked.question.id) asked = {question, std::nullopt, asked.is_looking};
  if (asked.answer) return engine_.send(lane, control_address, answer_for(asker));
  if (!asked.is_looking) look(asker);
}

void Peers::look(uint32_t asker) {
  const StoreQuestion question = asked_.at(asker).question;
  asked_.at(asker).is_looking = true;
  const auto looks = std::make_shared<Looks>();
  offload_for(
      loop_, [this, question] { return answer_to(store_, hooks_, question); },
      [=, this](const Result<StoreAnswer>& answer) {
        looks->at_stamp = answer;
        on_looks(asker, question, *looks);
      });
  if (question.marks.empty()) {
    looks->at_marks.emplace();
    return;
  }
  offload_for(
      loop_, [=, this] { return check_marks(asker, question); },
      [=, this](const Result<>& checked) {
        looks->at_marks = checked;
        on_looks(asker, question, *looks);
      });
}

Result<> Peers::check_marks(uint32_t asker, const StoreQuestion& question) const {
  TRY(ledger_.check_marks(question.generation, question.marks));
  TRY(check_claim(ledger_, asker, question.claim));
  return check_claim(ledger_, settings_.node, ledger_.own_claim());
}

void Peers::on_looks(uint32_t asker, const StoreQuestion& question, const Looks& looks) {
  if (!looks.at_stamp || !looks.at_marks) return;
  Asked& asked = asked_.at(asker);
  asked.is_looking = false;
  if (asked.question.id != question.id) return look(asker);
  const Result<StoreAnswer>& answer = *looks.at_stamp;
  if (!answer || (answer->agrees && !*looks.at_marks)) return;
  asked.answer = *answer;
  send_on_all_lanes(answer_for(asker));
  if (!answer->agrees && question.stamp) hooks_.on_missing_stamp();
}

std::string Peers::answer_for(uint32_t asker) const {
  const Asked& asked = asked_.at(asker);
  Writer out = message_from(settings_, asked.question.id, NodeSet().set(asker));
  out.number(asked.answer->agrees ? 1 : 0);
  out.number(ledger_.own_claim());
  out.text(asked.answer->place);
  return seal(answer_tag, out.take());
}

void Peers::send_on_all_lanes(const std::string& message) {
  for (Lane lane = 0; lane < settings_.nodes; ++lane) engine_.send(lane, control_address, message);
}

}  // namespace patchcensus
