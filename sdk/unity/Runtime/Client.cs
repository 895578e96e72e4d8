using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Linq;
using System.Reflection;
using System.Runtime.InteropServices;

namespace Surefoot
{
    /// <summary>
    /// One player, with its own socket and clock. Call <see cref="Frame"/> once a frame, from one thread at a time.
    /// No call blocks.
    /// </summary>
    /// <typeparam name="TState">The game's state, as a sequential struct of numbers and marshalled arrays of them.</typeparam>
    /// <typeparam name="TInput">The game's input, likewise. A wrong size throws, and a null array is one of zeros.</typeparam>
    public sealed class Client<TState, TInput> : IDisposable where TState : struct where TInput : struct
    {
        static readonly Action<object> checkLengths = LengthCheck(typeof(TInput));
        readonly ClientHandle client;
        readonly Stopwatch clock = Stopwatch.StartNew();
        // Marshalled, since an array or a bool has other bytes in a managed struct. They can be pinned without unsafe code.
        readonly byte[] state = new byte[Marshal.SizeOf<TState>()], input = new byte[Marshal.SizeOf<TInput>()];
        readonly UIntPtr stateSize = (UIntPtr)Marshal.SizeOf<TState>(), inputSize = (UIntPtr)Marshal.SizeOf<TInput>();
        readonly Neighbour[] seen = new Neighbour[Native.MaxNeighbours];
        readonly NearBody[] bodies = new NearBody[Native.MaxBodies];

        /// <summary>Starts to log in, with the token and the views that your backend got from /v1/tokens.</summary>
        public Client(Game game, string token, IEnumerable<string> views)
        {
            Native.Check(Native.surefoot_client_new(game, Now, token, out client));
            Native.Check(Native.surefoot_client_set_view_servers(client, string.Join(",", views)));
        }

        /// <summary>The other players in view, in order of ID, as of the last frame.</summary>
        public List<Neighbour> Neighbours { get; } = new List<Neighbour>();

        /// <summary>The same for the figures that your own servers stream.</summary>
        public List<Neighbour> Figures { get; } = new List<Neighbour>();

        /// <summary>In a game with contact, the players whom this one can touch, as of the last frame. To draw them, use <see cref="Neighbours"/>, which is smooth.</summary>
        public List<NearBody> NearBodies { get; } = new List<NearBody>();

        /// <summary>In such a game, how many saved steps no client could have predicted, in all visits. A correction that comes with a rise is contact's.</summary>
        public uint? Marks
        {
            get { uint marks; return Native.Check(Native.surefoot_client_marks(client, out marks)) ? marks : (uint?)null; }
        }

        /// <summary>How many ticks the last frame had. Until one has had any, keep a button that was only tapped.</summary>
        public int TicksInLastFrame { get; private set; }

        ulong Now => (ulong)clock.Elapsed.Ticks * 100;

        /// <summary>Takes in what has arrived, plays this input for each 10 ms tick that is due, and sends.</summary>
        public View Frame(TInput held)
        {
            checkLengths?.Invoke(held);
            // Mono leaves the bytes of a null array as they were.
            Array.Clear(input, 0, input.Length);
            ulong now = Now;
            Native.Check(Native.surefoot_client_receive(client, now));
            using (var pinned = new Pinned(input))
            {
                Marshal.StructureToPtr(held, pinned.Address, false);
                for (TicksInLastFrame = 0; Native.Check(Native.surefoot_client_input_due(client, now)); TicksInLastFrame++)
                    Native.Check(Native.surefoot_client_push_input(client, now, pinned.Address, inputSize));
            }
            Native.Check(Native.surefoot_client_send(client, now));

            UIntPtr count;
            Native.Check(Native.surefoot_client_neighbours(client, now, seen, (UIntPtr)seen.Length, out count));
            Copy(seen, count, Neighbours);
            Native.Check(Native.surefoot_client_figures(client, now, seen, (UIntPtr)seen.Length, out count));
            Copy(seen, count, Figures);
            Native.Check(Native.surefoot_client_near_bodies(client, bodies, (UIntPtr)bodies.Length, out count));
            Copy(bodies, count, NearBodies);
            View view;
            Native.Check(Native.surefoot_client_view(client, now, out view));
            return view;
        }

        /// <summary>The state after every input so far, once there is one.</summary>
        public TState? Predicted
        {
            get { using (var pinned = new Pinned(state)) return Copied(pinned, Native.surefoot_client_predicted(client, pinned.Address, stateSize)); }
        }

        /// <summary>The newest state that the cluster has saved, once there is one.</summary>
        public TState? Confirmed
        {
            get { using (var pinned = new Pinned(state)) return Copied(pinned, Native.surefoot_client_confirmed(client, pinned.Address, stateSize)); }
        }

        /// <summary>Gives it a fresh token for the same player, when <see cref="View.NeedsToken"/>.</summary>
        public void Renew(string token, IEnumerable<string> views)
        {
            Native.Check(Native.surefoot_client_set_token(client, Now, token));
            Native.Check(Native.surefoot_client_set_view_servers(client, string.Join(",", views)));
        }

        /// <summary>Sends only about this many packets a second, from 25 to 100, each with several inputs.</summary>
        public void SetSendRate(uint hz)
        {
            Native.Check(Native.surefoot_client_set_send_rate(client, hz));
        }

        /// <summary>Asks for at most this many views a second, from 1 to 20. Below 10, others are drawn later.</summary>
        public void SetViewRate(uint hz)
        {
            Native.Check(Native.surefoot_client_set_view_rate(client, hz));
        }

        /// <summary>Says goodbye to the server, and closes the socket.</summary>
        public void Dispose()
        {
            if (client.IsClosed) return;
            Native.surefoot_client_leave(client);
            Native.surefoot_client_send(client, Now);
            client.Dispose();
        }

        /// <summary>Fills in the 24 bytes of a neighbour's outfit. False if that player was not in the last frame.</summary>
        public bool TryGetOutfit(ulong session, byte[] outfit)
        {
            if (outfit.Length < Native.OutfitBytes) throw new ArgumentException("an outfit has 24 bytes", nameof(outfit));
            return Native.Check(Native.surefoot_client_outfit(client, session, outfit));
        }

        /// <summary>Fills in how far a neighbour is drawn ahead of its saved positions, which a shot must take from its point. False if that player was not in the last frame.</summary>
        public bool TryGetGuessedMm(ulong session, double[] guessedMm)
        {
            if (guessedMm.Length < 3) throw new ArgumentException("it has three axes", nameof(guessedMm));
            return Native.Check(Native.surefoot_client_guessed_mm(client, session, guessedMm));
        }

        /// <summary>Who carries this player, or one of its neighbours. Null for one who is on foot or unknown.</summary>
        public ulong? MountOf(ulong rider)
        {
            ulong mount;
            return Native.Check(Native.surefoot_client_mount(client, rider, out mount)) ? mount : (ulong?)null;
        }

        static void Copy<T>(T[] from, UIntPtr count, List<T> to)
        {
            to.Clear();
            for (int i = 0; i < (int)count; i++) to.Add(from[i]);
        }

        /// <summary>Mono reads past the end of an array that is too short. This is null for a type that has none.</summary>
        static Action<object> LengthCheck(Type type)
        {
            if (type.IsPrimitive || type.IsEnum || !type.IsValueType) return null;
            var fields = type.GetFields(BindingFlags.Instance | BindingFlags.Public | BindingFlags.NonPublic);
            return (Action<object>)Delegate.Combine(fields.Select(LengthCheck).ToArray<Delegate>());
        }

        static Action<object> LengthCheck(FieldInfo field)
        {
            var inner = LengthCheck(field.FieldType.GetElementType() ?? field.FieldType);
            if (!field.FieldType.IsArray) return inner == null ? inner : owner => inner(field.GetValue(owner));
            int? length = field.GetCustomAttribute<MarshalAsAttribute>()?.SizeConst;
            return owner =>
            {
                var array = (Array)field.GetValue(owner);
                if (array == null) return;
                if (length > 0 && array.Length != length) throw new ArgumentException($"{field.Name} has {array.Length} elements, and must have {length}");
                if (inner != null) foreach (object element in array) inner(element);
            };
        }

        TState? Copied(Pinned pinned, Result result) => Native.Check(result) ? Marshal.PtrToStructure<TState>(pinned.Address) : (TState?)null;
    }

    /// <summary>Keeps an array where it is, while native code uses it.</summary>
    struct Pinned : IDisposable
    {
        GCHandle handle;

        public Pinned(Array array)
        {
            handle = GCHandle.Alloc(array, GCHandleType.Pinned);
        }

        public IntPtr Address => handle.AddrOfPinnedObject();

        public void Dispose() => handle.Free();
    }
}
