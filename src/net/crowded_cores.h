// Whether this process competes with others for its cores.
#pragma once

namespace patchcensus {

// Over a short while, as parts of the time of all the cores that this process may use.
struct CoreUse {
  double idle = 1;
  double ours = 0;

  [[nodiscard]] bool is_crowded() const;
};

// Any thread may ask.
[[nodiscard]] bool are_cores_crowded();

}  // namespace patchcensus
