package service

import (
	"context"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// getWriteTicket answers like a cluster below feature version 4, so callers send no ticket.
func (w *Writer) getWriteTicket(context.Context, *veclogv1.GetWriteTicketRequest) (*veclogv1.GetWriteTicketResponse, error) {
	return &veclogv1.GetWriteTicketResponse{}, nil
}
