// What the transfers of one DataPath share.
#pragma once

#include "transfer/flow/flow.h"
#include "transfer/links/lateness.h"
#include "transfer/links/links.h"
#include "transfer/memory/growing_scratch.h"
#include "transfer/memory/packing_choice.h"
#include "transfer/stripes/placer.h"

namespace sluice::transfer {

struct Context {
  Context(io::Loop& on, wire::Credentials credentials)
      : loop(on),
        scratch(on),
        flow(on, credentials),
        links(on, std::move(credentials), &flow),
        placer(on, links, flow) {}

  io::Loop& loop;
  GrowingScratch scratch;
  Flow flow;
  Links links;
  Placer placer;
  RepeatAllowance repeats;
  PackingChoice packing;
};

}  // namespace sluice::transfer
