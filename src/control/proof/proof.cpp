#include "control/proof/proof.h"

#include <limits>

namespace patchcensus {
namespace {

class NoProofNeeded final : public Proof {
 public:
  void prove(Reply<std::string> reply) override { reply(std::string()); }
  void prove_written(std::function<void()> on_stamped, Reply<std::string> reply) override {
    on_stamped();
    reply(std::string());
  }
  [[nodiscard]] bool is_current() const override { return true; }
  [[nodiscard]] Duration usual_time() const override { return {}; }
  [[nodiscard]] std::string doubt() const override { return ""; }
  [[nodiscard]] bool has_begun() const override { return true; }
  [[nodiscard]] uint64_t generation() const override { return 0; }
  [[nodiscard]] Revision marked_revision(uint64_t /*generation*/) const override {
    return std::numeric_limits<Revision>::max();
  }
  [[nodiscard]] Result<> check_ownership(uint64_t /*generation*/) override { return {}; }
};

}  // namespace

Proof& no_proof_needed() {
  static NoProofNeeded none;
  return none;
}

}  // namespace patchcensus
