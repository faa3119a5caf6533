// REQUEST_TIMEOUT_MS allows for failed nodes, which take 2 s, and for a slow link.
const REQUEST_TIMEOUT_MS = 15000;
const API_KEY_STORAGE_NAME = "veclog-api-key";

export const hasAPIKey = () => sessionStorage.getItem(API_KEY_STORAGE_NAME) !== null;
export const storeAPIKey = (apiKey) => sessionStorage.setItem(API_KEY_STORAGE_NAME, apiKey);
export const removeAPIKey = () => sessionStorage.removeItem(API_KEY_STORAGE_NAME);

// Returns the response to a POST request. An error has httpStatus if a server has answered.
export async function callAPI(path, request, signal) {
  const response = await fetch(`v1/${path}`, {
    method: "POST",
    body: JSON.stringify(request),
    headers: hasAPIKey() ? { Authorization: `Bearer ${sessionStorage.getItem(API_KEY_STORAGE_NAME)}` } : {},
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  });
  if (response.ok) return response.json();
  // A proxy's error is not JSON.
  const { message } = await response.json().catch(() => ({}));
  throw Object.assign(new Error(message ?? `HTTP status ${response.status}`), { httpStatus: response.status });
}
