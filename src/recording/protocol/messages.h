#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "protocol/client_messages.h"
#include "protocol/control_messages.h"
#include "protocol/export_messages.h"
#include "protocol/keeping_messages.h"
#include "protocol/live_messages.h"
#include "protocol/storage_messages.h"
#include "protocol/stream_messages.h"
#include "protocol/train_messages.h"
#include "protocol/transfer_messages.h"

namespace trainline {

// All that nodes say to each other. A message marked "+ payload" is followed by bulk bytes.
// Messages on one link arrive in order; when a link breaks, any of them may be lost.

inline constexpr std::uint32_t kProtocolVersion = 9;

using Message = std::variant<
    Offer, FragmentData, Lack, Later, Outbid, Closed, Decline, Claims, Pull, Abandon, Assign, Ping,
    TraceRequest, TraceReply, PieceOffer, PiecePull, PieceData, PieceAck, PieceCancel, PieceRequest,
    HoldingsRequest, HoldingsReply, Subscribe, Unsubscribe, CatalogEntry, CatalogSnapshot, Propose,
    Report, ControlBeat, StartRequest, StopRequest, ConstantsRequest, Reply, StatusRequest,
    StatusReply, Watch, FramesRequest, LiveTrain, FramesReply, Peek, PeekData, RebuildRequest,
    ReloadRequest, Drain, StorageFull, KeepRequest, KeepPromise, SalvageRequest, WitnessCopyRequest,
    WitnessCopy, RecoverRequest, CatalogQuery, CatalogOffer, CatalogRequest, ExportPoll, ExportJobs,
    ExportQuery, StreamWish, StreamDeal, TuningRequest, CopyRequest, IdReport, IdRuling>;

std::string encode_message(const Message& message);
std::optional<Message> decode_message(std::string_view bytes);

}  // namespace trainline
